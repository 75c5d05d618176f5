# A query can time out on a cold or unconverted copy

- **Found by:** the journal and the documents.
- **How it showed:** A timeout after a machine failed, or during the conversion of the files of release 0.1.0.
- **Cause:** The remaining copy must first read or convert its files. The work outlasts the timeout, and is kept, so a later try succeeds.
- **Fix:** None.
- **Attempt for conversions:** A conversion that a query waits for built its segments on the heap, and left writing them to later merges. That passes the test, whose disk is blocked, but it does not cure the bug. The first query on 2 x 10^7 records of release 0.1.0, with one thread on a loaded machine, took 39.7, 35.6 and 38.7 s, against 40.0, 33.6 and 39.3 s without it. The time is not spent on the disk, so the change was dropped. What is left is a second set of scans for the old format, or a worker that refuses all queries until it has converted everything, which is a longer outage.
- **Cold copies:** The same query took 1.5 to 1.6 s on a restarted copy, which read 44 MB, against 0.7 to 0.9 s warm. An exact answer must read those bytes, so only reading them before the failure can help. That cannot hold for a history that is larger than the memory: the cache would have to keep both copies of whatever is queried next.
- **Attempt for cold copies:** The coordinator repeated each answered query on the other copies, in the background. The test still failed, since no query precedes its failure. On two real workers of 256 MiB, with tables of 20 MB and one run each, it helped only while both copies fitted the cache. With 4 tables, the queries after a kill read 0 MB instead of 39. With 14 they read 232 MB instead of 137, and each pass without a failure read 275 MB instead of 0. A table that had not been queried cost 20 MB either way. The change was dropped.
- **Test:** `TestQueryDoesNotWaitForASlowConversion` expects the failure. [Warm-ups](../readers.md) have since fixed `TestColdSecondCopyAnswersWithinTheTimeout`.
- **Cost:** None.
