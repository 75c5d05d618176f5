# Caddy's other entries became rows, and another program's were skipped or refused

- **Found by:** model testers. No release has the bug.
- **How it showed:** A startup entry counted as a request beside an access entry, in a table with the level or in an array that was sent as NDJSON. Another program's entry was a bad record if it had only the time, and was skipped if its logger began with `http.handlers.`.
- **Cause:** Rules for a batch without an access entry guessed the program from one entry. The search for an access entry did not enter an array line.
- **Fix:** Those rules are removed, and the search enters arrays and wrappers. See [batching](../batching-independence.md#caddy).
- **Test:** `TestOtherEntriesOfCaddyGiveNoRowInAnyShape`, `TestEntriesOfAnotherProgramAreStoredInAnyBody`.
- **Cost:** [A bug of 0.4.0](caddy-entry-depended-on-its-batch.md) is open again.
