# After a recovery, a new column got a lost column's ID

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Every filter on the new text column panicked on a segment that held a lost `bigint` column.
- **Cause:** A column's ID was its position.
- **Fix:** The first command after a possible loss of commands makes each table skip as many IDs as it could have gained columns.
- **Test:** `TestRecoveryIssuesNoLostColumnID`, `TestInitRunsOnceAndRecoverRestoresQuorum`.
- **Cost:** IDs have 15 bits, so from the 17th recovery in the life of a table the skips shrink by a sixteenth each.
- **Second fix:** The catalog can still issue an ID twice: after a rollback of all coordinators, which it does not notice, and after two recoveries from one log. With real processes the first gave the same panic; the second did not, because a
  recovery seals every extent. 15 bits cannot make IDs unique, so a scan now treats a segment's column as absent if it has another type than the query's and is NULL in all rows that the scan reads. With the same type, those NULLs are right already.
  `TestColumnWithTheIDOfALostColumnIsNullInOlderRecords` shows it.
