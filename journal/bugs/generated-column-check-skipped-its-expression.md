# ADD COLUMN accepted a generated column that overflows for a stored record

- **Found by:** a model tester.
- **How it showed:** `x * 1000` was accepted on a table with the largest double, and `SELECT *` failed from then on.
- **Cause:** The check counts the expression, and `count` removed monotonic functions from its argument.
- **Fix:** A written `count` keeps an argument that can fail. The first attempt changed every count, and so made `percentile_cont` of `latency * 1000` compute the product for each record; the test of plans caught that.
- **Test:** `TestGeneratedColumnThatOverflowsForAStoredRecordIsRefused`.
- **Cost:** `count(x * 1000)` evaluates the product, and fails for an overflow as in PostgreSQL.
