# A large group split its outer group and its window partition

- **Found by:** a model tester.
- **How it showed:** A subquery had over 100,000 groups by customer and object, with a distinct count, and the values of one group exceeded a worker's memory. The outer `GROUP BY customer` returned that customer twice.
- **Cause:** The driver computed the large groups by searches, and applied the outer steps to them apart from the verifiers' groups. `plan.Split` needs all groups with equal split keys in one place.
- **Fix:** The driver also fetches the small groups that share the split keys with a large one, and the verifiers exclude those keys. Hashing all keys instead would send every group of a window function to the driver.
- **Test:** `TestEveryPlanGivesTheSameAnswer`, with the cases under `largeGroupOverrides`.
- **Cost:** One more exchange in this fallback. The driver holds the groups of those partitions, as their verifiers would have.
