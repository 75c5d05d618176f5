# With quarantine, Caddy's other entries became rows in a table with the level

- **Found by:** a model tester. No release has the bug.
- **How it showed:** A startup entry counted as a request, also beside an access entry. A plain entry of another program with the same logging library was a bad record.
- **Cause:** A batch with quarantine ignored its access entries, and the level counted as a value that shows another program.
- **Fix:** An access entry counts in any batch, and the level is no value. An entry without values is stored if another of its shape has some. See [batching](../batching-independence.md#caddy).
- **Test:** `TestOtherEntriesOfCaddyGiveNoRowInATableWithTheLevel`, `TestEntryWithoutValuesIsStoredAmongThoseOfAnotherProgram`.
- **Cost:** At most one more pass over a batch with such an entry. Another program's entries that fill only the time and the level are bad records in a batch of their own.
