# Some calls of GROUPING that PostgreSQL rejects are accepted

- **Found by:** A model tester of recent fixes.
- **How it showed:** PostgreSQL 15 rejects an argument that only has the value of a key, an argument that is no key in an unreachable branch or an unused window, and a quoted or qualified function name. shardstat answers these statements.
- **Cause:** The arguments are checked after subqueries are inlined, constants are folded, and `COLLATE` and unused expressions are dropped. The parser treats `GROUPING` as a function.
- **Fix:** Open; none was attempted. Only invalid statements are affected.
- **Test:** `TestGroupingThatPostgresRejectsIsRejected` expects the failure.
- **Cost:** None.
