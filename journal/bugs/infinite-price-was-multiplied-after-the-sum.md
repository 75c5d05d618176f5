# An infinite price was multiplied after the sum

- **Found by:** a model tester.
- **How it showed:** `sum(bytes * price)` with the price `Infinity` and a record of 0 bytes was `Infinity` instead of `NaN`.
- **Cause:** The planner computes `sum(bytes) * price`, which equals the sum of the products only for a finite price.
- **Fix:** It reads the lookup, and keeps the products unless every other factor is known to be finite. Adding `min` and `max` of the integers to the plan would also give the answer, but would slow every bill.
- **Test:** `TestProductWithAnInfinitePriceIsComputedForEachRecord`.
- **Cost:** One pass over the lookup's column on the coordinator.
