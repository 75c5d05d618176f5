# An outdated catalog destroyed correct copies, and some foreign copies passed the check

- **Found by:** A model tester of the [comparison of copies with the catalog](rolled-back-directory-kept-foreign-copies.md), on real processes. Each case needs a restore by 0.2.0 of extents of 0.1.0, and a directory from before it.
- **How it showed:**
  1. Earlier coordinators had 3 batches under the ID of a restored extent with 5. A repair cut both correct copies, and 2,000 of 5,000 records were lost.
  2. A foreign copy with 5 batches for the catalog's 3 answered a sum of 21,000 for 300,000.
  3. So did one whose time column had another ID.
  4. With an earlier coordinator and one earlier worker, a repair replaced and deleted the last correct copy. The comparison had introduced this.
- **Causes:** The times of a segment were skipped if it reached beyond the catalog's batches (1, 2), or if they were in another column (3). A repair took the catalog for the correct side (4). The times of a log or a file of 0.1.0 were compared only before a query, and a new copy had no totals to be compared with.
- **Fix:**
  - A segment that contradicts the catalog's times is scanned for such a row among the committed batches. Its bounds alone would refuse a correct copy whose later batches a rollback has lost. A timestamp before the catalog's time column, or another type in that column, is a contradiction too.
  - Logs and files of 0.1.0 are compared before a repair or a backup lists them, before a repair or a seal removes batches, and before a surplus copy is deleted.
  - A repair asks the catalog for the extent's totals, and fails unless its result matches.
  - A foreign copy is deleted only with its extent. A repair quarantines it, and each registration tries the quarantined copies of an extent whose copy is foreign or missing. After a restore by 0.3.0 it does not, because they would bypass the import markers.
- **Tests:** Those of `store/foreign_times_test.go`, `TestNewCopyFromAnUncheckedSourceIsComparedWithTheCatalog` and `TestReplacedCopyIsUsedAgainAfterTheCatalogReturns`. Three tests asserted the faulty behavior, and now assert the opposite: that bounds of another column pass, that a log is listed before its times are compared, and that a repair deletes the foreign files.
- **Cost:** One linearizable call per repaired copy, and per deletion of one that is foreign or not compared yet. One more read of an unindexed log or an unconverted file per registration, if a repair or a backup needs it, with the memory of one batch. A foreign copy keeps its disk space until the purge, even if its repair lacks that space. None of this was timed.
- **Still open:**
  - A running worker answers from a foreign copy until its next heartbeat (`TestRunningWorkerRefusesAForeignCopyBeforeItsNextHeartbeat`). A repair no longer spreads it. [Two fences failed](rolled-back-catalog-read-restored-copies.md): nothing that a query carries tells a rollback from a restart, so each task would need its worker's incarnation, or each new leader would have to wait for all heartbeats.
  - A copy whose first batches have the catalog's record count, and no time outside its bounds, is still trusted, and so can be cut or deleted.
  - The comparison [delayed ordinary repairs](time-comparison-timed-out-repairs.md), and a source now limits it.
