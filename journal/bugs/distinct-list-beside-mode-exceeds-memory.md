# A distinct list beside a mode exceeded the memory

- **Found by:** A model tester of SQL and the clients.
- **How it showed:** `string_agg(DISTINCT pop, ',')` of two values beside a mode of 1.5 million records of one customer gave `too_large` with `--memory 1GiB`. Each alone was answered.
- **Cause:** The mode's argument becomes a key of finer groups. The driver could not merge a call with `DISTINCT`, so one verifier needed all of those groups.
- **Fix:** The verifiers send the distinct arguments of each outer group, and the driver computes the list or the sum from their union. In a list of numerics or intervals, the order of the rows decides whether 1.0 or 1.00 remains, so each argument comes with the position of its first row.
- **Test:** `TestDistinctCallBesideAModeNeedsNoMemoryPerValueOfTheMode`, `TestDistinctNumericsBesideAModeNeedNoMemoryPerValueOfTheMode`.
- **Cost:** A verifier sends one row for each distinct numeric or interval of a list.
- **Ruled out:** A subquery for each kind of call. It would hide the keys from `HAVING`, and so from the bounds that retention needs. Always keeping 1.0 would change answers that receipts record.
