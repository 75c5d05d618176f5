# A deferred column of a lookup read NULL

- **Found by:** a model tester, who compared generated joins with PostgreSQL 40 minutes after [the fix for quotients of sums](some-unread-lookup-columns-fail-a-join.md). No release has it.
- **How it showed:** A joined view had `sum(a) / sum(b)` of `integer` columns before a column `sum(a)`, and one group had a zero divisor. The quotient was NULL in every row, where 0.4.0 refused the join.
- **Cause:** The quotient took the slot of the later column as its operand. That column is a cast to `bigint`, which can fail, so the same loop then deferred it and stored NULL in its slot.
- **Fix:** All deferred columns become NULL before any operand gets a slot.
- **Test:** `TestDeferredColumnReadsAnOperandThatIsAlsoAColumn`. The tester's generator then found no difference in 887 joins.
- **Cost:** None.
