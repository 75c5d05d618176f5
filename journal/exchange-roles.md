# The exchange of a flat ranking on busy machines

On 25 busy machines with 100 workers, [flat rankings](flat-rounds.md) took 469 ms on average, and decided the p99 of the production mix. **Neither change below has run on separate machines.**

## Early sweeps that were useless

Of 45 flat rankings, 7 ran a second exchange of 118 to 360 ms, and 2 to 4 started their only one after the first round. All of those had an open window from 23:38 or later.
Their first exchange lacked 5 to 30% of the bytes, so some tasks had declined.

We suspected unequal shards, two extents and `MaxRecordCount`. A trace of four full-size workers showed another cause. Where a window touches only the newest segments, and those have under 2^22 rows, the task took itself for a small one and drew no sample.
Its summary then counted every row of the window: 1,069,069 for 21,559 matches. Such a task declines the sweep, and if it is the driver's own, its probe starts none. The scan now gets the task's record count, as with day files.

We did not have the segment lists of the 100 workers, so it is an inference that this was their cause. Adopting the sample of a selection that is too large to be flat was removed: below 2^18 matches the summary is exact anyway.
The cost is that a repetition of such a query no longer reuses the first one's bounds, like any other small sweep: 221 KB instead of 6 on four workers. The first query sends 221 KB instead of 321.

A task with over 4 times the matches of the driver's still declines.

## Roles

Half of an exchange's tasks ended after 30 to 80 ms, but some requests arrived after up to 330 ms, and the way up took 36 to 166. Every worker was a relay, and many were verifiers or heads.

The root now leaves out the workers that were late in over 15% of its recent rounds, but at most half of a row. It sends each head the remaining workers in the existing field `rows`, so the format is unchanged.
Only exchanges with [duplicates](duplicate-tasks.md) do so: those are small, have 64 tasks or more, and meet an idle cluster. A worker then relays for up to three columns.

`TestReplayStalls`, with a median steal share of 30% instead of 8%, stalls of 6 ms, a sigma of 1 and tasks of 15 ms. The worker count and the steal share were edited for these runs. Mean ms of the exchange:

| Workers without a role | 100 workers, 60 queries: seed 1 | Seed 2 | 1,000 workers, 10 queries, seed 3 |
|---|--:|--:|--:|
| None | 164 | 158 | 299 |
| Late in 50% of the rounds | 152 | 136 | |
| 30% | 146 | 133 | 249 |
| **15%** | **143** | **124** | **212** |

The last column is one short run of the final code, with only three earlier exchanges to open connections. The others are from a prototype with another encoding.

| Not tried | Why |
|---|---|
| Hedging roles relative to their siblings | An overtaken worker becomes a suspect, and its partner then has two extents. |
| Fewer columns | The replay does not charge for bytes, so it would show only the gain. |

## What stands in the way

In about half of the measured exchanges, the last task was one with two extents, whose other copy was avoided. No choice of roles helps there.

## Interactions

Neither change stores anything, and both only guide a plan, so they meet no retraction, cutoff, old snapshot, late record, changed column, repair, restore or full disk.
A crashed worker's roles go to the next candidate, and a busy cluster keeps the even grid: `TestExchangeWithDuplicatesGivesNoRoleToLateWorkers`. The memory of each role is reserved as before.
