# An infinite price was multiplied after the sum

- **Found by:** a model tester.
- **How it showed:** `sum(bytes * price)` with the price `Infinity` and a record of 0 bytes was `Infinity` instead of `NaN`.
- **Cause:** The planner computes `sum(bytes) * price`, which equals the sum of the products only for a finite price.
- **Fix:** It reads the lookup. Unless every other factor is known to be finite, the plan also has `min` and `max` of the integers, which give the answer for an infinite factor. The first fix kept the products instead, which [made prorated bills slow](prorated-bill-multiplied-each-record.md).
- **Test:** `TestProductWithAnInfinitePriceIsComputedForEachRecord`.
- **Cost:** One pass over the lookup's column on the coordinator.
