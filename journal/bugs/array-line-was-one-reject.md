# An array that was sent as NDJSON became one reject

- **Found by:** a model tester. No release has the bug.
- **How it showed:** A body with 100 objects in one array got 200 and stored none, and so did `{"records": [...]}` of over 1 MiB. 0.4.0 stored them.
- **Cause:** Since each line of NDJSON stands alone, only a wrapper within the limit of a record was opened.
- **Fix:** A line that is a whole array of objects is opened too. In a body or a message, the limit applies to each element. The first line chooses the [shape](../batching-independence.md#the-shape-of-json), as in 0.4.0.
- **Test:** `TestLineWithAWholeArrayHasItsElementsAsRecords`, `TestIndentedJSONThatIsDeclaredAsNDJSONIsStored`, `TestConsecutiveValuesThatAreDeclaredAsNDJSONAreStored`.
- **Cost:** None for other lines.
- **Open:** An indented record in a log of lines is stored if it begins the body, and otherwise its lines are rejects (`TestIndentedObjectAmongLinesHasOneOutcomeInAnyBody`). A cut between its lines makes any other result impossible. Rejecting it everywhere was tried: a client that 0.4.0 served then got 200 and stored nothing.
