# A truncated first file of a table was not listed

- **Found by:** a model developer.
- **How it showed:** Once another file had created the table, the check before billing passed.
- **Cause:** Loads belong to a table, and only a parsed head created one.
- **Fix:** A failed file whose readable text begins an access log creates the table too. Nothing tells the columns for any other, so its failure goes into a mark under the table's name, and the next loader that finds the table lists it. Creating the table anyway was rejected, because the user's `CREATE TABLE` would then fail.
- **Test:** `TestScripts`, "a truncated archive of an access log is listed although it is the first file of its table" and "a file without a readable record is listed once another source has created its table", and the scenarios of files "that lacked" their table.
- **Open:** Between `CREATE TABLE` and the first loader nothing is listed, because the catalog does not read marks (`TestFileThatFailedBeforeCreateTableIsListedWithoutAnotherLoad`). Letting `loads` read the mark was rejected by reasoning: that needs the role `write`, so the check would still pass for a reader, and `status` and the metrics would disagree with it. Moving the failures into `CREATE TABLE` would work, but changes the catalog's state machine, and was not attempted for lack of time.
  The same holds for [objects](object-without-a-table-was-not-listed.md).
- **Cost:** One request for each command. The mark holds about 300 damaged archives, or fewer readable files; for further ones the command reports that it could not record them.
