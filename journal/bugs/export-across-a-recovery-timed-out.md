# An export that ran across a recovery timed out

- **Found by:** a model tester of the fixes to restores and recovery.
- **How it showed:** It stopped after 135,000 of 1,500,000 rows, and failed 120 s later.
- **Cause:** Workers refuse [its generation](exports-failed-after-a-recovery.md) permanently, but the dispatcher retried until the timeout. Clients do not repeat a request after that.
- **Fix:** That refusal ends the query with `catalog_unavailable` once no other driver is running it. The client then continues on the same snapshot.
- **Test:** `TestQueryOfAReplacedGenerationGetsCatalogUnavailableBeforeItsTimeout`.
- **Cost:** None.
