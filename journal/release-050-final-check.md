# The final check of 0.5.0

The question was whether the promises hold after the last change of the product, `55e341ee`. [The costs](release-050-costs.md#after-the-last-fix) have their own file.

## Histories

A model tester who wrote none of the code recorded 32 histories on real processes, with 1, 3 and 5 coordinators: 203,162 acknowledged batches and changes, 43,690 checked answers, and 819 faults or rounds of faults.
The faults were kills, power losses, partitions, wiped, rolled-back, full, failing and hung disks, drains, rebalances, and moves and changes of the coordinators. Three histories had TLS, tokens and the PostgreSQL port, with 245 backups and 6 restores.
Each of the four checkers failed on a mutated record. No batch was lost or doubled, and no answer was wrong.

| Report | Cause |
|---|---|
| A `count(DISTINCT)` timed out | [Two paused workers](bugs/two-paused-workers-blocked-every-attempt-of-a-leaf.md), an open bug |
| No writes, and later a lost catalog | The harness cut off the only coordinator, and then corrupted its disk. The corrected harness passes that seed. |
| A final read got 503 | The harness killed a worker while the damaged copies of another awaited repair. The corrected harness passes that seed. |
| A row of an `INSERT` without a recorded success | The harness stalled for 700 s, and recorded no outcome of that statement. A second run of that seed, beside the test suite, did not finish in 560 s. |

The histories did not cover files, buckets, Kafka, the console, byte counts, most SQL forms, or a fault during a running restore.

## What the last testers found

Testers who read a fix soon after it had landed found these regressions:

| Fix | Regression | Outcome |
|---|---|---|
| Unread quotients of sums | [A column was NULL](bugs/deferred-lookup-column-read-null.md) | Fixed |
| Reserved caches | [Long `IN` lists were refused](bugs/long-in-list-is-refused-with-many-threads.md) | Fixed; large regular expressions are slower with little memory |
| Files without a table | They stayed listed after another kind of load | Fixed |
| [Term IDs](term-ids.md) | A false refusal; after its fix, [a false success](bugs/completed-move-counted-again.md) and [stopped writes](bugs/refused-worker-stops-a-current-cluster.md) | The first is fixed, the second undone, and the third open |

The moves of coordinators and the loader's comparisons of copies gave new finds to every tester. More are likely there.
