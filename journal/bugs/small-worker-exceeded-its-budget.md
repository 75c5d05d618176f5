# A worker with `--memory 256MiB` exceeded it

- **Found by:** a model tester.
- **How it showed:** Under varied scans its peak resident size was 258 to 275 MiB. Before the preloading of sections it was 253 to 255 MiB.
- **Cause:** The Go memory limit left 12% of the budget, or 31 MiB, for what the runtime does not count, and the executable has 33 MiB resident. So any worker whose heap reached that limit was at its budget. The first guess was that evicted preloaded sections stay alive. But the reachable heap beyond the reservations and the cache is the same with and without preloading: a median of 23 and 20 MiB, and at most 56 MiB in both. Two builds that differ only in the preloading peaked at 253 to 278 MiB with it, and at 252 to 258 MiB without. Preloading probably keeps the cache full, and so the heap near its soft limit.
- **Fix:** A budget below 400 MiB leaves 48 MiB, or a fifth of itself if that is less. The page cache gives up the difference. The same load now peaks at 236 to 246 MiB in three runs.
- **Test:** `TestSmallBudgetLeavesRoomForTheExecutable`.
- **Cost:** With 256 MiB, the page cache has 17 MiB less. Budgets from 400 MiB are unchanged.
