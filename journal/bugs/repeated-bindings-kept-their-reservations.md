# Correlated subqueries and recursions kept the reservations of all their runs

- **Found by:** reading, after [references to computed columns were reserved](expanded-columns-exceeded-memory.md).
- **How it showed:** A correlated subquery or a recursive query that reads a computed column got 413 after enough rows or iterations, although it needed almost no memory.
- **Cause:** Each run binds the query again. Its nodes became garbage, but stayed reserved until the end of the statement.
- **Fix:** Each run has its own allowance.
- **Test:** `TestRepeatedBindingsReturnTheMemoryOfTheirExpansions`.
- **Cost:** One small allocation for each run.
