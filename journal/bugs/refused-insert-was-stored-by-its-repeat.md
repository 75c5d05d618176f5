# A refused INSERT was stored by its repeat

- **Found by:** a model tester.
- **How it showed:** An `INSERT` that overlapped `ADD COLUMN` got 409. The same request then got 200 and stored the row, which its user may have entered again.
- **Cause:** The catalog kept the table and the time of an `INSERT`, but no refusal of a worker: a changed definition, a failed generated column or an expired record.
- **Fix:** The coordinator binds the statement again after a changed definition, and records every other refusal before its reply; see [the design](../request-outcomes.md).
- **Test:** `TestEveryRequestHasOneOutcome`, with the events `add column`, `add generated column` and `shorten retention`.
- **Cost:** One more catalog command for a refused `INSERT`.
