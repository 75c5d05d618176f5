# The cost of building day summaries

## Problem

A one-core worker needed 2 to 7 minutes for the summaries of its two full extents, and 1,000 small workers once needed 38.8 s to become ready after a restart.
All runs below shared a 32-core machine with other jobs, at load averages of 20 to 100. Repeated runs differed by up to a factor of 2.

## The build

The first builder went through the rows four times, and spent 46% of its time in the Go maps of its sketches. CPU time in ns per record, on one core, one run per figure:

| Extent | Before | Sorted by group, sketches as arrays | And the later changes |
|---|--:|--:|--:|
| `cdn`, 2 x 10^7 records | 469 | 152 | |
| `cdn`, 10^8 | 581 | 238 | 181, 205 |
| `analyst`, 10^6 | 1,028 | | 259 |
| `zipf`, 10^6 | 581 | | 159 |
| `uniform`, 10^6 | 411, 422 | | 100, 105 |

Inside two running workers, the extent of 10^8 records took 19.6 and 21.4 s.

- **Each pass decodes a segment once, and sorts it by group.** A group's keys are then totaled in an array indexed by code, in any row order.
- **Only a segment's heaviest keys reach a sketch**, which is a sorted array. The cut of each segment adds to the residual. At 10^8 records the residual of counts fell from 1,123 to 1,081, and that of bytes rose by 6%.
- **The later changes** were measured together: histograms copy unchanged runs of pairs as bytes (4.9 to 3.2 s), sketches hold 4 times their result instead of 8 (3.2 to 1.8 s), and a listed key is stored inside its bucket.
- **The build reads ahead.** Segment files have no kernel readahead, so a build of evicted files read each page by itself. We did not time this change alone.

The profile at 10^8 records is now flat: exact counts of the listed keys 24%, histograms 22%, decoding 21%, sketches 17%, totals 6%. Decoding alone, 37 ns per record, is the floor of two passes.
The segments' directories cannot replace the rows: they have no periods, and no keys per customer. The second copy still builds its own summary; fetching it would halve the cost, and was not built.

A wrong guess cost one experiment: with a small memory budget, the larger estimate for decoding left lists for only ten groups, and one customer's ranking took 2.5 s instead of 0.95.
The tables now get at least half of the reservation, so a build can exceed it if its segments were merged under a larger budget.

## Queries beside a build

150 queries of the production mix on 10^8 records, each worker pinned to one core, with the build in an endless loop. The runs were alternated, and their answers were not checked.

| | Mean ms | p50 ms |
|---|---|---|
| No build | 46, 57, 52 | 13.5, 13.9, 14.2 |
| Beside a build | 84, 74, 58 | 19.7, 18.1, 13.4 |

The scheduler gives background work a quarter of a single core, which predicts a factor of 1.33. Steps of more than 2 ms between two yields are about 2% of a build; the longest took 16 ms.

## The slow restart

A restart seals every extent. The first workers to start began their builds, and took the cores from those that were still starting.
We reproduced it with 125 workers of 10^6 `uniform` records on 4 cores, the test bed's ratio, with the summaries removed before each run.

| | Ready after | All summaries built after |
|---|---|---|
| Builds start at once | 7.2 s, 8.4 s | 30 s, 34 s |
| Builds start 10 s after the store opens | 0.9 s, 1.0 s | 41 s, 41 s |

The builds themselves took only 40 s of CPU time in the second row; other jobs used the same cores, and the benchmark's polls of the metrics took a sixth of the workers' time. It now polls less often.
We did not repeat this with 1,000 workers.

The benchmark could also end its wait for a worker that had not yet learned of the seals, and then timed queries beside the builds. A recovered copy without a summary now counts as pending from the start.
