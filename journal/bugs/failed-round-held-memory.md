# The calls of a failed round made the next strategy too large

- **Found by:** CI, once in about 25 runs, on a loaded machine.
- **How it showed:** The second query of `TestSearchesComputeALargeGroupAmongTooManySmallOnes` got `too_large`: it needed "at least 1.7MiB" of 1.3 MiB. With a random delay of up to 20 ms in a tenth of the leaves of a keyed exchange, 23 of 30 runs failed.
- **Cause:** A round returns at its first error, and cancels its other calls without waiting for them. A leaf of the failed exchange still pinned its cached scan, with 0.6 MiB of groups, when the first round of the fallback asked for 1.1 MiB. Both belong to one job, so the pool refused at once.
- **Fix:** The rounds after a failed one have a new epoch. A node that learns of it cancels the calls of earlier epochs, refuses those that arrive late, and starts the new calls once the canceled ones have returned. After a query's first failed round, a round with hedges ends its epoch too. With the same delays, none of 35 runs failed.
- **Tests:** `TestARoundGetsTheMemoryOfTheFailedRoundBeforeIt`, `TestARoundGetsTheMemoryOfALostHedgeOnceARoundHasFailed`, `TestALaterEpochCancelsRunningCallsAndRefusesLateOnes`, `TestAFailedRoundDoesNotCancelAConcurrentOne`, `TestAHungCallOfAFailedRoundDelaysTheQueryOnlyOnce`.
- **Not chosen:** A wait in the pool. An earlier call may be waiting for the mutex of a scan that the new call holds, and the reservation of a reply cannot wait.
- **Cost:** The round after a failed one waits for the query's concurrent rounds, and on each node for the canceled calls, up to 10 s, [unless the disk is blocked](fallback-waited-for-a-hung-disk.md). Requests carry the epoch, which takes no extra byte below 16.
- **Limit:** A hedge needs memory beside the call that it repeats, and before the first failed round nothing waits for its loser. Delays that forced hedges caused no refusal in the driver's memory tests.
