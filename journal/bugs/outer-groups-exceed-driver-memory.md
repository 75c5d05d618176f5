# A top-k of an unnest key needed all groups in the driver's memory

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** The most frequent of 1.2 million elements gave `too_large` with `--memory 1GiB`, and so did a threshold. A few groups with long arrays failed likewise.
- **Cause:** The driver merged all outer groups before `HAVING` and `LIMIT`. If the inner groups fit the tree, it expanded all of them at once.
- **Fix:** The driver acts as the verifier of the outer groups: it applies the following steps to one slice of their hashes at a time, and divides a slice that exceeds its memory by four. It expands the groups of the tree in chunks.
- **Test:** `TestOuterGroupsMayExceedTheMemoryOfTheDriver`.
- **Cost:** Each slice repeats the exchange, whose verifiers send all outer groups. A query that fits the memory has one slice, as before.
- **Failed attempt:** The reduced rows were first reserved at the size of a result, like those of the verifiers. That refused a result of 70,000 rows that had fit before (`TestReducedOuterGroupsAreNotReservedTwiceAsAResult`).
