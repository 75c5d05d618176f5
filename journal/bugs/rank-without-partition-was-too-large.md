# A rank without a partition was refused over many groups

- **Found by:** a model tester of queries under little memory.
- **How it showed:** `FETCH FIRST 3 ROWS WITH TIES` over 1.5 million groups got 413 on workers with 256 MiB, although `ONLY` was answered.
- **Cause:** The verifiers applied the bound of a rank only in the second attempt, which was made only for a window with a partition.
- **Fix:** Any bounded rank gets the second attempt.
- **Test:** `TestADominantGroupNeedsNoMoreMemoryThanOthers`, the cases "ranking without a partition" and "first groups with ties".
- **Cost:** Such a query runs two exchanges.
