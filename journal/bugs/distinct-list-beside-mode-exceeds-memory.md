# A distinct list beside a mode exceeded the memory

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** `string_agg(DISTINCT pop, ',')` of two values beside a mode of 1.5 million records of one customer gave `too_large` with `--memory 1GiB`. Each alone was answered.
- **Cause:** The mode's argument becomes a key of finer groups. The driver could not merge a call with `DISTINCT`, so one verifier needed all of those groups.
- **Fix:** The verifiers send the distinct arguments of each outer group, and the driver computes the list or the sum from their union.
- **Test:** `TestDistinctCallBesideAModeNeedsNoMemoryPerValueOfTheMode`.
- **Cost:** None.
- **Still open:** Distinct numerics and intervals still need one verifier, because the order of the rows decides whether 1.0 or 1.00 remains (`TestDistinctNumericsBesideAModeNeedNoMemoryPerValueOfTheMode`).
- **Ruled out:** A subquery for each kind of call. It would hide the keys from `HAVING`, and so from the bounds that retention needs.
