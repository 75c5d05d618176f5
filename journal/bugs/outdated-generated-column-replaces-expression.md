# A corrected expression would have read an older release's stored values

- **Found by:** A model, while correcting regular expressions.
- **Symptom:** After an upgrade, a query that spells out the expression of a generated column would still get the wrong values that the older release has stored.
- **Cause:** The planner replaces such an expression by the column.
- **Fix:** A column records the evaluator's version at its definition. An older one replaces no expression that uses a corrected function. Selecting the column itself gives what is stored.
- **Test:** `TestOutdatedGeneratedColumnReplacesNoExpression`
- **Costs and alternatives:** Such a query computes the expression, unless it names the column.
