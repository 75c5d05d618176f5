# Queries on a wide table held segment descriptors outside `--memory`

- **Found by:** a model that was fixing the memory of merges, as a lead.
- **How it showed:** With 999 columns and `--memory 256MiB`, one query on 800 small extents took a worker to 386 MiB, and eight at once to 513 MiB. With 400 extents, eight reached 326 MiB.
- **Cause:** The cache charged for an opened segment, but a lease kept it alive after its eviction, and the next query opened another copy.
- **Fix:** Leases of more than 1/256 of the budget share one opened segment per file, and take its memory from the page cache. Beyond 55% of the budget a query gets `too_large`, or `overloaded` if others hold the memory.
- **Test:** `TestLeasesKeepTheDescriptorsOfWideSegmentsWithinTheBudget`.
- **Cost:** A worker with 256 MiB refuses a query on more than about 360 such segments. A task is not split to avoid that.
- **Failed attempts:** The cache's own charge is twice the real size, and refused 280 segments. With a limit of 66%, eight queries on 400 segments reached the whole budget.
