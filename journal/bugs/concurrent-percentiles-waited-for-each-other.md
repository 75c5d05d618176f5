# Concurrent percentiles of many groups waited for each other

- **Found by:** a model tester, after [their targets were reserved](grouped-percentiles-exceeded-memory.md).
- **How it showed:** 8 concurrent queries with 5 percentiles for 95,000 groups took 12 to 27 s on two workers with `--memory 1GiB`, and about 4 s before. Some got 429 or 504.
- **Cause:** Each driver reserved up to half of a query's limit, whatever others held, and kept that while it waited for the lock of exchanges or for other nodes. The rounds waited for this memory. The pool sees only waits for memory, so its timeout of 10 s ended each cycle.
- **Fix:** `GetRetainableBytes` sizes each chunk: half of what other queries leave of half the class. For n equal queries, that approaches 1/(n+1) of that half each. A semaphore for whole searches was not built, because a small search would queue behind a large one.
- **Test:** `TestPercentilesDoNotWaitForTheMemoryThatOtherQueriesRetain`.
- **Cost:** A single query has chunks of 25% of the class instead of 44%, and so more rounds. The 8 queries take 4.1 to 5.3 s and 13.0 to 14.7 CPU seconds with 543 MiB. Without any reservation they took 3.7 to 4.4 s and 11.6 to 13.3 CPU seconds with 926 MiB.
