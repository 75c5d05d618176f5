# A sum of maximums was one maximum

- **Found by:** a model tester.
- **How it showed:** A view took `max(fee)` for each customer, where `fee` was a joined sum. Its sum by account was the largest customer's fee.
- **Cause:** `mergeJoinedGroupings` replaced a sum of an inner call by that call if its result was a 128-bit integer. It inferred from this type that the call was a sum.
- **Fix:** It tests the function.
- **Test:** `TestSumOfJoinedMaximumsAddsThem`, `TestEveryPlanGivesTheSameAnswer`.
- **Cost:** None.
