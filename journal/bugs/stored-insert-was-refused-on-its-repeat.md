# The repeat of a stored INSERT was refused

- **Found by:** a model tester.
- **How it showed:** After `DROP COLUMN` the repeat got 400 or 409, and after `DROP TABLE` 404, although the rows were stored.
- **Cause:** Each attempt was bound to the current columns, and the catalog had no record of the success.
- **Fix:** The request's result holds the batch. A failed attempt looks for the request's key in the same command that would record its failure.
- **Test:** `TestEveryRequestHasOneOutcome`, `TestInsertionOfVersion4KeepsItsBatchAfterAFailedRepeat`.
- **Cost:** An `INSERT` with a request ID takes one more catalog command: 16 ms instead of 8 to 12 on a loaded machine. Without an ID, as on the PostgreSQL port, it takes 6 to 8 ms as before.
