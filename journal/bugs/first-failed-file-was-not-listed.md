# A truncated first file of a table was not listed

- **Found by:** a model developer.
- **How it showed:** Once another file had created the table, the check before billing passed.
- **Cause:** Loads belong to a table, and only a parsed head created one.
- **Fix:** A failed file whose readable text begins an access log creates the table too. Still open: without such text nothing tells the table's columns, so only the exit status reports the file.
- **Test:** `TestScripts`, "a truncated archive of an access log is listed although it is the first file of its table"; `TestFileWithoutAReadableRecordIsListedAlthoughItsTableIsMissing`, an expected failure.
- **Cost:** None.
