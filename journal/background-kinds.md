# Sharing the background's time

**Problem.** Background jobs ran oldest first once each had had 16 ms, so that a backfill's dozens of merges finish one after another. Day-file builds joined that queue with jobs of minutes.
A large batch, which is indexed in the background so that a backfill yields to queries, then waited for the whole build.

| Option | Why not |
|---|---|
| Index the batch as a query's job | A backfill would take the queries' cores again; see [backfill](backfill.md). Merges would still wait for builds, and appends wait for merges. |
| Least attained service among all background jobs | Equal merges would all finish at the end, with all their memory held meanwhile. |
| Strict order: writes, merges, builds | A long backfill would stop every merge until appends block, and every build for good. |
| Shares by kind, and age within a kind | Chosen. |

None of the rejected options was built. Writes have twice the weight of each other kind, so they get at least half of the background's time. A kind that was idle has the same credit as an overdue class of queries, 32 ms per core.

**Measured** on a one-thread worker that builds the day file of 30 million records, with batches of 300,000 records every 2 s, on a loaded machine:
27 batches took 0.2 to 0.4 s each. On 0.4.0, 10 batches fitted in the same minute, and took 0.4 to 24.1 s. That is one run each.
On the virtual clock, a write of 400 ms takes under 620 ms beside a build, and under 820 ms beside a build and a merge.
