# Partly open: an epoch without a confirmed time was taken for a restore by 0.2.0

- **Found by:** A model tester of the operator's tools.
- **How it showed:** A single coordinator got a statement before its workers started. A worker that later returned to its directory from before the upgrade quarantined its intact extents of 0.1.0.
- **Cause:** Any ID offset counted as [evidence of such a restore](rolled-back-directory-kept-foreign-copies.md), but an epoch without a confirmed time sets one too.
- **Fix:** The catalog records that the offset was still 0 before an epoch of this release.
- **Test:** `TestUnconfirmedEpochAfterTheUpgradeIsNoEvidenceOfAnImport`.
- **Still open:** Such an epoch of 0.2.0 (`TestUnconfirmedEpochOfRelease020IsNoEvidenceOfAnImport`). Its restore set the offset by starting the same kind of epoch, and a wrong guess would be a wrong answer instead of a needless repair.
- **Failed attempt:** The offset was ignored, in favor of [the comparison of each copy with the catalog's totals](rolled-back-directory-kept-foreign-copies.md). That test passed, but `TestDirectoryFromBeforeAnImportOfRelease020IsNotTrustedAfterARollback` failed. The totals also miss other records with the same count and times, so this would trade a needless repair for a wrong answer.
