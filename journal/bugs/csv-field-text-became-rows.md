# The lines of a malformed CSV field became rows

- **Found by:** a model tester.
- **How it showed:** With quarantine, the middle line of a field with backslash-escaped quotes was stored as a record.
- **Cause:** A stray quote in the field's first line ended the record there, as in 0.4.0. Between the releases, a field that ended badly in a later line was also taken for a truncated line.
- **Fix:** After a stray quote, the lines up to the last unmatched closing quote are ambiguous. They are rejects in a body, and fail a file or a message. A file's parser sees 1 MiB beyond its chunk for that. The rule [excludes TSV](literal-quotes-failed-a-tsv-file.md). See [batching](../batching-independence.md#unclosed-quotes-and-brackets).
- **Test:** `TestTextOfAMalformedCSVFieldGivesNoRow`, `TestTextAfterAStrayQuoteInTheFirstLineOfACSVFieldGivesNoRow`, `TestStrayQuotesWithinSingleLinesOfCSVCostOnlyThoseLines`, `TestTextOfACSVFieldWithAStrayQuoteGivesNoRowInAnyChunk`, `TestStrayQuoteInOneLineOfCSVCostsOnlyThatLineInAnyChunk`.
- **Open:** The delimiter may be a tab. The field's end may be in another body, unwritten at a follower's poll, or in a line that begins like a quoted field (`TestCSVFieldWithAStrayQuoteGivesNoRowIfItsEndIsUnrecognizable`). The same bytes are then also a log with single bad lines, whose other lines must be stored. A follower that waited for 1 MiB after each stray quote would hold back such a log for hours.
- **Cost:** One more scan of a chunk that has a stray quote. A file with another delimiter than a tab, a stray quote and a later field such as `disk 5"` is refused.
