# The console kept a link's time zone, and ignored a receipt during a query

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** Later statements ran in the zone of the link.
- **Cause:** Only the snapshot was tied to the linked statement, and a click during a request was dropped.
- **Fix:** An edit restores the user's zone. A receipt cancels a running query, and waits for a running change.
- **Test:** (reversed in 0.4.0, see ../derived-data-and-defaults.md) `TestReceiptOpensWhileAQueryRuns`
- **Costs:** None.
