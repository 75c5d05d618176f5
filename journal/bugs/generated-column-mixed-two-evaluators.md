# After the upgrade, a generated column mixed stored and recomputed values

- **Found by:** A model tester of disputes.
- **How it showed:** For a column `substring(url FROM '^.*?(\d+)')` that 0.2.0 had added, identical records were grouped as `123` and `1`. The answer on one pin changed with a merge, and with a cast of the column.
- **Cause:** A scan recomputes an added column in a segment that has a NULL in it, inside an expression and under `FILTER`. It did so with the corrected functions.
- **Fix:** A column keeps the evaluator version of its definition. `BindGeneration`, which all reads and writes use, marks the calls of corrected functions, and those return the results of 0.2.0. Merges copy stored values, and day summaries answer no scan with a derived column.
- **Test:** `TestGeneratedColumnKeepsItsEvaluatorVersion`. On real processes, 328 columns were compared before and after the upgrade: 93 differed without the fix, and none with it.
- **Rejected:** `coalesce(column, expression)` recomputes a stored NULL, changes the records that are older than the column, and does not fix [the refused batches](generated-column-refused-batches-after-upgrade.md).
- **Costs:** Such a column keeps its differences from PostgreSQL in new records too. Its regular expressions use package regexp, without an automaton, and a timeout cannot interrupt the search of one text. Each later correction of a function must keep the earlier result. An expression has one more field on the wire.
