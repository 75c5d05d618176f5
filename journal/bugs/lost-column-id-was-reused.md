# After a recovery, a new column got a lost column's ID

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Every filter on the new text column panicked on a segment that held a lost `bigint` column.
- **Cause:** A column's ID was its position.
- **Fix:** The first command after a possible loss of commands makes each table skip as many IDs as it could have gained columns.
- **Test:** `TestRecoveryIssuesNoLostColumnID`, `TestInitRunsOnceAndRecoverRestoresQuorum`.
- **Cost:** IDs have 15 bits, so from the 17th recovery in the life of a table the skips shrink by a sixteenth each.
- **Still open:** Two recoveries from the same log skip to the same ID (`TestTwoRecoveriesFromOneLogIssueDifferentColumnIDs`).
