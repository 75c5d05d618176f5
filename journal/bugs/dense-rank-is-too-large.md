# A bounded dense_rank is refused over many groups

- **Found by:** a model tester of SQL.
- **How it showed:** `too_large` for one row on workers with 128 MiB.
- **Cause:** Verifiers apply the bound only of `row_number` and `rank`.
- **Fix:** Not attempted.
- **Test:** `TestBoundedDenseRankNeedsNoMemoryPerGroup` expects the failure.
- **Cost:** None.
