# ADD COLUMN changed the queries of a pinned invoice

- **Found by:** a model tester of disputes.
- **Symptom:** After a column with the name of a query's alias was added, its receipt failed with a `GROUP BY` error, and that of `SELECT *, ...` reported a mismatch. A receipt whose query read `pg_tables` or a setting did not verify either.
- **Cause:** An earlier snapshot was bound to the table's current columns, and to the current system state.
- **Fix:** The catalog records when each column is added. A statement sees the columns of its snapshot, and later ones only up to the last that it is invalid without. A receipt stores the system state that its query read. Storing the column count in the receipt alone was rejected, because queries and exports of a pin would still have changed.
- **Test:** `TestLaterColumnsChangeNoAnswerOfASnapshot`, `TestReceiptKeepsTheSystemStateThatItsQueryRead`, `TestReceiptOfAnEarlierReleaseSeesTheColumnsOfItsAnswer`.
- **Costs and limits:** A column that an earlier release added is in every snapshot. For a receipt of such a release, `verify` takes the most columns with which the statement is valid and has the receipt's width.
