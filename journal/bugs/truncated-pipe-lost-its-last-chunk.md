# A truncated record lost the last chunk of a followed pipe

- **Found by:** a model, as a lead that a test confirmed.
- **How it showed:** A pipe ended after a newline within a quoted CSV field, or within UTF-16 JSON. The valid records before it were not stored. The load was listed as incomplete.
- **Cause:** The pass that stores only complete records needed plain text without a last line terminator. The final pass refuses a whole chunk.
- **Fix:** That pass precedes the final one for every uncompressed text.
- **Test:** `TestFollowedPipeThatEndsWithinARecordIsAnIncompleteLoad`.
- **Cost:** One more commit at the end of a pipe.
