# A JSON file that was declared as NDJSON depended on its size

- **Found by:** a model tester. No release has the bug.
- **How it showed:** An indented array above 2 MiB became rejects. A one-line array that 0.4.0 had loaded was refused as a possible copy of itself. The body `[]` was a bad record.
- **Cause:** The whole first value had to be within the head, and to span lines. As lines, the file had other records than its stored load.
- **Fix:** The value must be valid as far as the head has it. A file that is one array, or begins with two wrappers, has the shape that 0.4.0 gave it. An empty array has no records.
- **Test:** `TestJSONFileThatIsDeclaredAsNDJSONHasItsShapeAtAnySize`, `TestLineWithAWholeArrayHasItsElementsAsRecords`.
- **Cost:** One validation of the first value of a file, at most 2 MiB.
