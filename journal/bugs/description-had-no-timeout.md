# `Describe` and `Bind` had no timeout

- **Found by:** a model tester of the clients.
- **How it showed:** With `statement_timeout = '2s'` and no leader, a prepared statement had no reply after 50 s. A slow constant did the same, and no admin could cancel it.
- **Cause:** Only `Coordinator.Execute` added the deadline, the entry among the running queries and the check for local faults.
- **Fix:** Descriptions and the check of a portal's parameters run through `Coordinator.RunDescription`, which adds all three.
- **Test:** `TestDescribeHasTheStatementTimeout`, `TestDescriptionEndsAtTheDefaultTimeout`.
- **Cost:** A timer and an entry for each statement's first description, which `queries` and the log of slow queries now show.
