# Coordinators replicated the same receipts endlessly

- **Found by:** a model tester of the catalog.
- **Symptom:** After 15 queries with 120 KB of SQL on five coordinators at 10 Mbit/s, the leader's link stayed saturated with no client active.
- **Cause:** The writer gave up after 1 s and queued receipts again although their proposal was going to commit. The repetitions made every round take over 1 s.
- **Fix:** After an unknown outcome, a coordinator waits for a barrier and proposes only a part that is not stored. It sends one large receipt at a time, in parts of 16 KiB, and stops with the query.
- **Test:** `TestReceiptIsNotProposedAgainWhileItsCommitIsUnknown`.
