# The client reported a stored change as a plain failure

- **Found by:** a model tester, on real processes.
- **How it showed:** A 504 for an `INSERT` did not match `ErrUnknownOutcome`, although 12 of 22 such statements were stored. A 401 from a second coordinator hid that the first had stored the row. On the PostgreSQL port, a second change in a transaction got "nothing was changed", although `COMMIT` after `ROLLBACK TO` stored the first.
- **Cause:** The client took "is not retried" for "has changed nothing", and any error that is not transient for the outcome of all attempts.
- **Fix:** Each error is a refusal of one attempt, a final reply for all, or open. After an open attempt, only a final reply gives a known outcome. A second tester found that `WriteBatch` did not use that rule, and a third that it is too weak for batches, whose refusals no node records: after an open attempt, every error of a batch is an unknown outcome. The PostgreSQL message speaks only of the refused statement.
- **Test:** `TestCallWithoutAFinalReplyHasAnUnknownOutcome`. The message has no test.
- **Cost:** The command also prints the note on unknown outcomes for a query that times out, since the client does not parse SQL.
