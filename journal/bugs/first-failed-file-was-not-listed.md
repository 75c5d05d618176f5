# A truncated first file of a table was not listed

- **Found by:** a model developer.
- **How it showed:** Once another file had created the table, the check before billing passed.
- **Cause:** Loads belong to a table, and only a parsed head created one.
- **Fix:** A failed file whose readable text begins an access log creates the table too. Nothing tells the columns for any other, so the failure of a damaged archive or of an unterminated first record goes into a mark under the table's name, and the next loader that finds the table lists it. Creating the table anyway was rejected, because the user's `CREATE TABLE` would then fail.
- **Test:** `TestScripts`, "a truncated archive of an access log is listed although it is the first file of its table" and "a file without a readable record is listed once another source has created its table".
- **Open:** Between `CREATE TABLE` and the first loader nothing is listed, because the catalog does not read marks (`TestFileThatFailedBeforeCreateTableIsListedWithoutAnotherLoad`). A readable file is not listed (`TestReadableFileThatLackedItsTableIsListedUntilItIsLoaded`): recording those too [left loaded files listed](loaded-file-stayed-listed-after-a-missing-table.md).
- **Cost:** One request for each command. The mark holds about 300 files; for further ones the command reports that it could not record them.
