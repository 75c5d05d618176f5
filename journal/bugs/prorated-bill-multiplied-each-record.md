# A prorated bill multiplied each record

- **Found by:** a model tester, before any release had it.
- **How it showed:** `sum(bytes * price * extract(day FROM until))` through a join took 1.8 s instead of 0.008 s for 500,000 records, and 11 s instead of 0.03 s for 1,500,000.
- **Cause:** The [fix for infinite prices](infinite-price-was-multiplied-after-the-sum.md) gave up partial sums unless it could prove each factor finite, which it cannot for a function of a timestamp, an interval, a text or an array.
- **Fix:** Such a plan also computes the minimum and the maximum of the integers. If the product of their sum is not finite, the result is the sum of the products of those two: `NaN` if an integer is 0 or the signs differ, and otherwise the infinity. The proof now only saves those two aggregates.
  Evaluating the factor on the lookup's rows was not tried: it cannot cover a factor that reads two lookups or a record.
- **Test:** `TestProratedSumIsComputedFromPartialResults`, `TestPartialResultsGiveTheSumOfProductsForAnyPrice`.
- **Cost:** Three such sums took 0.024 to 0.037 s for 500,000 records, beside 0.023 s for `sum(bytes * price)`, in one run on a loaded machine.
