# An array that was sent as NDJSON became one reject

- **Found by:** a model tester. No release has the bug.
- **How it showed:** A body with 100 objects in one array got 200 and stored none, and so did `{"records": [...]}` of over 1 MiB. 0.4.0 stored them.
- **Cause:** Since each line of NDJSON stands alone, only a wrapper within the limit of a record was opened.
- **Fix:** A line that is a whole array of objects is opened too. In a body or a message, the limit applies to each element. An object that spans lines still needs `application/json`, since its first line is also what a bad line looks like.
- **Test:** `TestLineWithAWholeArrayHasItsElementsAsRecords`.
- **Cost:** None for other lines.
