# A JSON file that was declared as NDJSON depended on its size

- **Found by:** a model tester. No release has the bug.
- **How it showed:** An indented array above 2 MiB became rejects. A one-line array that 0.4.0 had loaded was refused as a possible copy of itself. The body `[]` was a bad record. After a first fix, a restarted follower refused its own file if that began with one wrapper line.
- **Cause:** The whole first value had to be within the head, and to span lines. As lines, the file had other records than its stored load.
- **Fix:** The first line chooses the [shape](../batching-independence.md#the-shape-of-json), as in 0.4.0. An empty array has no records.
- **Test:** `TestShapeOfAFileDoesNotChangeAsItGrows`, `TestJSONFileThatIsDeclaredAsNDJSONHasItsShapeAtAnySize`, `TestLineWithAWholeArrayHasItsElementsAsRecords`.
- **Cost:** As in 0.4.0, a file that begins with an array line can have no further records, and a finished file that begins with a wrapper must end with one.
- **Open:** `TestFileThatBeginsWithAnArrayLineMayHaveFurtherLines` expects that refusal. Reading such a file as lines changed the records by which its load is identified.
