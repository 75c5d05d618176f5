# A retry stored expired rejects twice

- **Found by:** a model tester of the request histories.
- **How it showed:** A worker was killed between the commits of the rejects and the batch. The retry left 314 rejects of 167 lines.
- **Cause:** The identity of the rejects covered their number, which grows as the cutoff moves.
- **Fix:** An attempt stores only what earlier ones lack. Expired records are stored in the order of their times, from the count that is already committed. After `ADD COLUMN`, the rejects of an earlier attempt are found by a parse with its columns.
- **Test:** `TestRetryStoresOnlyTheRejectsThatHaveExpiredSince`, `TestRetryStoresOnlyTheRejectsThatAnAddedColumnCauses`.
- **Cost:** A batch with rejects takes two more reads of the catalog. Rejects still precede their batch, so a record that a new column or a longer retention makes valid between two attempts is in both tables.
