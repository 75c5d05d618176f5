# Many percentiles of many groups exceeded the memory

- **Found by:** a model tester.
- **How it showed:** 199 percentiles of 90,000 customers took 3.7 GiB with `--memory 1GiB`.
- **Cause:** The driver allocated a cell, an answer and a target for each group and percentile, without a reservation.
- **Fix:** The added cells and the targets are reserved first. The driver searches as many groups at a time as half of its free memory allows, so only the cells of the result have to fit.
- **Test:** `TestPercentilesOfManyGroupsStayWithinTheMemory`, `TestPercentilesInChunksOfGroupsEqualThoseOfOneSearch`.
- **Cost:** Further rounds for a query whose targets exceed that half, which are about 600,000 with `--memory 1GiB`. The chunks [became smaller](concurrent-percentiles-waited-for-each-other.md) later.
