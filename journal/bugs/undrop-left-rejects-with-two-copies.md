# The rejects of a table with three copies had two

- **Found by:** a model tester. The property test covers the renamed and the later table.
- **How it showed:** After an undrop, two lost disks lost an acknowledged reject, but not the record of its batch.
- **Cause:** Only `CREATE TABLE` and `ALTER TABLE` set the copies of rejects, and only by the current name. An undrop did not, and a later table of the name could lower them.
- **Fix:** The history of names says which tables a table of rejects serves. An undrop or a change gives it the most copies of any of them.
- **Test:** `TestRejectsHaveTheCopiesOfEachOfTheirTables`, `TestSnapshotsAreUnchangedOrExpiredUnderRandomPurges`.
- **Cost:** Both commands read the former names of all tables.
