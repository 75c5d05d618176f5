# A window aggregate read the operand of its key

- **Found by:** The generator of [equivalent keys](equivalent-boolean-keys-differ-from-postgres.md).
- **How it showed:** Under `GROUP BY s, ROLLUP (s / 100)`, `count(s / 100) OVER ()` also counted the subtotals, and `sum(s::bigint) OVER ()` added them for that key. Without the key `s`, both were errors.
- **Cause:** An aggregate drops a cast or a monotonic function from its argument, so that a scan reads a stored column. A window aggregate did so too, before its argument was matched with the keys.
- **Fix:** In a query with `GROUP BY`, the argument of a window aggregate stays whole, unless it contains an aggregate and so can be no key.
- **Test:** `TestArgumentOfAWindowAggregateReadsItsOwnKey`.
- **Cost:** The function is evaluated for each group instead of each result.
