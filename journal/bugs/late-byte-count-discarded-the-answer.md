# A query that had its answer in time failed with `catalog_unavailable`

- **Found by:** A model tester of the core.
- **How it showed:** With two of 12 workers paused and `timeout_ms=1000`, 3 of 6 queries failed after 1.3 s with "store the query's receipt: the catalog did not answer before the timeout". The catalog was healthy, and 0.2.0 answered.
- **Cause:** The collection of the workers' ledgers ignores the deadline, and takes 1.2 s if two are silent. The receipt then got an expired context. So did the steps after a subquery, and the commit of `ADD COLUMN` after its check of the stored records.
- **Fix:** The collection runs in the background, and a statement waits for it after its last plan. `ADD COLUMN` and a failed statement cancel it. A receipt gets at least 0.75 s, and is still durable before its answer.
- **Tests:** `TestScenarioByteCountBeyondTheDeadlineKeepsTheAnswer`, `TestScenarioAnswerAfterTheDeadlineNeedsADurableReceipt`, `TestReceiptContextOutlastsTheDeadlineButNotACancellation`. None covers `ADD COLUMN`. On real processes, 6 of 6 queries were answered, the three affected ones after 1.3 to 1.4 s.
- **Cost:** If the catalog fails during a query, the error can come 0.75 s later. A cancellation that arrives after the deadline no longer stops the receipt, so the query can still be answered.
