# An erasure of rejects changed the answers of earlier snapshots

- **Found by:** a model tester.
- **How it showed:** A snapshot counted 100 rejects, and 0 after `purge --dropped` of their table. A later pin of it was not listed as partly expired.
- **Cause:** `getLoss` took a snapshot for whole if its cutoff was not before `PurgedBefore`. An erasure purges newer extents, and does not advance that.
- **Fix:** Only the recorded times of the purged extents decide.
- **Test:** `TestErasedRejectsExpireEarlierSnapshotsWithACutoff`; `TestSnapshotsAreUnchangedOrExpiredUnderRandomPurges` fails on 8 of 60 seeds without the fix.
- **Cost:** Those times are upper bounds, so an unpinned snapshot of a table with erased rejects, or with over 64 bounds, can expire at a purge that takes nothing from it. A pin that release 0.4.0 created after such an erasure keeps its wrong record.
