# A worker that was rolled back to the end of a restore exited if its disk was full

- **Found by:** A model tester of restores.
- **How it showed:** The worker had every copy intact, but exited with `no space left on device`. Queries got 503 while the other holder was down.
- **Cause:** The check for rolled-back directories ends with a write of the import marker, and its error was fatal.
- **Fix:** The worker logs that error and starts. It writes the marker before its next repair or restore, which fails otherwise: a start with the marker `pending` would rename the repaired copy.
- **Test:** `TestImportMarkerOfAFullDiskIsWrittenBeforeTheNextRepair`.
- **Cost:** None.
