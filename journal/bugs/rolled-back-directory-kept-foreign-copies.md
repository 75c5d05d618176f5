# Partly open: a worker's directory from before the end of a restore was trusted

- **Found by:** A model tester of the operator's tools, as a lead.
- **How it showed:** Two clusters that were upgraded from 0.1.0 have the same extent IDs. A restore of one's backup failed, a worker's directory was copied, and a restore of the other's succeeded. Once the worker ran on that copy, half the records of an answer were from the first backup.
- **Cause:** A worker [deletes its leftovers](failed-restore-left-foreign-copies.md) once per restore, and only the unassigned ones. It recognizes an assigned copy by its ID and batch count.
- **First fix:** A restore wrote `pending` to `extents/import`, and a worker distrusted only such a directory, and only once it had reported the deletion of its leftovers. That missed a copy from before the restore's first request, and a worker that stopped before its report.
- **Fix:** A directory must prove its provenance. Each registration names the catalog's last restore. Unless `extents/import` names the same, the worker [quarantines](rolled-back-worker-deleted-restored-copies.md) the older copies that the successful attempt had not completed, before it serves a query, a repair or a backup. It then writes that file, also in an empty directory, and repairs nothing until it has. A restore from before this fix lacks a flag in the catalog, and a missing file is then accepted, because workers that joined later wrote none.
- **Tests:** `TestDirectoryFromBeforeAnImportIsNeverTrustedAfterARollback`, `TestDirectoryFromBeforeAnImportIsNoSourceOfARepairOrABackup`, `TestDirectoryOfAFailedImportIsNotTrustedAfterARollback`, `TestOnlyTheMarkerOfTheLastImportValidatesADirectory`, `TestCopyOnADiskFromAfterTheImportSurvivesARestart`, `TestRestartOfAllWorkersKeepsTheImportedCopies`, `TestLostImportMarkerIsRewritten`.
- **Cost:** One synced file per worker and restore, which is read every 10 s and before each repair. A worker that loses it while it is stopped has all its restored copies repaired. If both holders do, queries fail until the operator renames the files. A read error of the file fails the start.
- **Rejected:** A digest of each extent. Copies merge independently, so it would have to cover the decoded records, and each start would have to decode all of them before it serves.
- **Restores by 0.2.0:** They left no marker, but always an ID offset. The catalog records that a worker has upgraded its directory. If that worker later starts on the earlier format again, and there is an offset, it quarantines its copies of extents from 0.1.0, the only ones whose IDs collide. A recovery or an unconfirmed clock under 0.2.0 [can leave an offset too](unconfirmed-epoch-was-taken-for-a-restore.md), which costs a needless repair. The tests are `TestDirectoryFromBeforeAnImportOfRelease020IsNotTrustedAfterARollback` and `TestLegacyDirectoryOfAClusterWithoutAnImportIsTrustedAfterARollback`. An empty directory is not recorded: after an upgrade with a wrong `--data-dir`, all the real ones would be distrusted.
- **The first upgraded directory:** It was trusted. On real processes, a directory of 0.1.0 from before a restore by 0.2.0 answered a sum of 21,000 for 300,000, with as many records from another day. Queries already failed for another record count, but that copy was not repaired.
  - **Fix:** At each registration, a worker asks the catalog for the record count and the time bounds of the batches that it holds, also of a short or damaged copy. The counts come from file headers, and the times from those of segments, or when a log is indexed or a file of 0.1.0 converted. A copy that contradicts them serves nothing. It is quarantined only once a source lists the extent, and [kept until the purge](outdated-catalog-destroyed-correct-copies.md). The repaired copy must match: without that last check, a worker fetched the same records from a partner that had not registered again yet.
  - **Tests:** `TestDirectoryThatWasRolledBackUnderRelease020IsNotTrusted`, `TestShortForeignCopyIsNotCompletedByARepair`, `TestShortCopyOfTheCatalogsExtentStaysUsable`, and those of `store/foreign_copy_test.go`. The first one used to read an extent that the catalog does not have, with the setup and the opposite assertion of another test; it now reads the restored extent.
  - **Cost:** One linearizable call per registration and 1,024 copies, and three small reads per unconverted file of 0.1.0; not timed. The leader reads an extent's history only for an incomplete copy.
- **Still open:** A copy with the catalog's record count, and with times within its bounds or without times, is trusted (`TestRolledBackDirectoryWithEqualTotalsIsNotTrusted`). The catalog has no lasting digest, and the other replica may be down or the outdated one.
- **Attempts for equal totals:** Both were built and run in the simulated cluster, and neither is kept.
  - **Raw bytes:** The catalog's totals included them, and a registration decoded the logs to compare. Both open tests had 16 bytes on each side, and still read the foreign batch. Each has one batch, so a record count per batch adds nothing.
  - **Comparison of the replicas:** A worker downloaded its partner's copy, and compared the decoded records. With one foreign copy, both workers saw the same difference, so the correct copy would be refused too. Two foreign copies passed. There was no result with the partner down, or under the earlier catalog, where the partner had no copy.
  - **No general evidence in the catalog:** In `TestCatalogsOfDifferentRecordsAreEqualAfterTheKeyLifetime`, two catalogs commit different records under one key, without a request digest, as the old releases did. After the key's 7 days and a sweep, all their stored pairs are equal. The same copy is then correct for one and foreign for the other.
  - **Not built:** A comparison with the digests that remain: those of the last 7 days, and the fingerprints of content identities that 0.3.0 has swept. It would cover only those batches.
