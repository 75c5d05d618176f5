# A batch that was acknowledged after a recovery lacked its rejects

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Requests with `on_error=quarantine` ran across a recovery from a stale coordinator. Three of 126 reported a reject that the table of rejects lacked, and their retries were duplicates.
- **Cause:** The recovery lost the commit of the hidden rejects, but not their extent. The commit of the records checked only the extent.
- **Fix:** It also checks that the extent has that batch. Otherwise the worker repeats the attempt, and stores the rejects again.
- **Test:** `TestBatchWhoseRejectsAreNotCommittedIsRefused`.
- **Cost:** None.
