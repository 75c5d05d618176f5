# Small independent exports with one footer were refused

- **Found by:** a model tester of the loader.
- **Symptom:** Of five daily files with 8 records and 5 footer lines, four were refused as overlaps.
- **Cause:** Only the boundaries omitted the footer. The sketches and the record set had it.
- **Fix:** Only the sum has it. The first pass over a growing file omits it too, so that the finished file covers its gap.
- **Test:** `TestExportsWithOneLongFooterAreAllLoaded`, `TestExportsWithAFooterAndOneRowAreAllLoaded`, `TestLoadRemovesTheGapOfALogThatEndsWithABadRecord`
- **Limit:** A file without a row keeps its bad records in the sample, because nothing else identifies it (`TestExportsWithAFooterAndNoRowAreAllLoaded`). One row before a wholly equal footer looks like an edit of the first record.
- **Why the limit stays:** No fix was built, because two inputs are indistinguishable. The two files of that test are also, byte for byte, a file of six bad records and a copy with an edit in the first. Accepting the second would store five rejects twice without a message.
