# Moving a condition through nested groupings was exponential

- **Found by:** A model tester of the SQL dialect.
- **Symptom:** A 2 KB statement with 22 nested `GROUP BY` keys ignored its timeout, and took 1.4 GiB.
- **Cause:** Each grouping replaced three references by its key's expression, and nothing measured the result.
- **Fix:** A condition stops moving before it has grown by 50,000 nodes, and each move counts toward the statement's complexity.
- **Test:** `TestMovedConditionStaysSmall`
- **Costs and alternatives:** Such a condition filters groups instead of records.
