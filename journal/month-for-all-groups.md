# Searches for all groups over a month

## Problem

With day files, a mode, a top-3 and a p95 for each of 5,000 customers were [extrapolated](month-on-day-files.md) to 5.5 to 12, 9 to 20 and 6.8 to 14 s for 31 days of 10^8 records on one core.
The goal, M4, is 3 s each. Tiers were global, so the leaders of a small customer lay in the lightest tier, and every day was searched to the depth of its own bounds.

All times here are from one core of a 2.1 GHz Xeon whose load average was 25 to 250. They are CPU times unless marked, and vary by 20% or more between runs. **No month was measured.** Three methods stand in for it:

| Method | Is | Omits |
|---|---|---|
| Slope | Setup D, restarted and evicted, with windows of 1 and 3 days that cut a day at each end. It multiplies the noise by 14 | a month's drift of popular keys |
| Repeated | One process opens the 4 day files of setup D as 31 extents, each with its own entries in the page cache | the same, cut days, and the operating system's cold cache |
| Thin | 8 shards of 31 days of 130,000 records, with drift and a retracted batch a day; answers checked | the cost that grows with the records |

## Where the time went

The roofline assumes 3 GB/s from the disk, 10 ns per decoded cell and 0.3 us per text. "Before" is the slope at `ada82df2`, from the faster of two runs.

| Query | Before, per day | Cause | What is needed per day | Roofline |
|---|--:|---|---|--:|
| Mode | 90 ms | Tiers to the depth of the smallest customer, in both rounds | 285,000 leader cells twice, 5,000 texts | 8 ms |
| Top-3 | 315 ms | The same, and a page of the hash index for each candidate that a day lacks | the same, 15,000 texts, 500 lookups | 15 ms |
| p95 | 390 ms | Cut days had only a coarse histogram, so guesses missed and cells were read again | a histogram per customer, 2,040 pages of value cells | 30 ms |
| The bill | 205 ms | 1.4 million sums were scattered over one array, then copied into series | 1.4 million cells, once | 30 ms |

## Decisions

| Option | Result |
|---|---|
| Promote each cluster's 48 leading keys into the first six tiers | Kept: it bounds the depth under any filter. Alone it cost 180 ms a day, because those tiers have 1.7 million cells |
| **Projections of only each cluster's leaders**, with hashes and one bound on its other keys | Kept: 285,000 cells. A key that shares its stored hash with another is no leader, so a hash found there is complete |
| More leaders | In a simulation of 31 days with drift, 24, 48 and 128 leaders left 660, 480 and 300 deep lookups a day for a top-3, and no group without an answer. The cells grow linearly, so 32 are stored |
| **Bound on the sum of all days** | Kept. A group is read deeper only if all residuals together exceed a third of its k-th weight, not if one day's residual exceeds that day's share |
| **Hash prefixes of each cluster** | Kept. The simulation has 3,000 candidates a day that the day lacks. Each had cost a page of the hash index |
| Keep the first round's totals for the verification | Not done: the verification is stateless, so a retry on another replica costs the same. It reads the leader cells again, for 5 ms a day |
| Fetch a candidate's text from one day only | Not done: equal hashes in two files do not prove equal keys |
| **An hourly histogram of each cluster on the fine grid** | Kept. Cut days no longer make guesses miss |
| **Histograms of two measures** | Kept. A latency percentile under a size bound had read the value cells of all sizes |
| **Divide an `OR` into disjoint conjunctions** | Kept. Each takes its own smallest projection |
| **The bill in ranges of customers** | Kept. The array of sums fits the processor's cache |

A group may be an expression or a lookup of one coded column. Its *members* are that column's codes, whose bounds add up. Late records inside a projection without a time column are subtracted as *surplus* rows.
That keeps an upper bound only if no weight is negative, so a ranking by a sum with negative values reads the hourly cells instead.

Two memory limits were added with this work. The merged group table is reserved on drivers and aggregators, and the requests of a wide grouped exchange are reserved too.
A mode or percentile beside a `DISTINCT` aggregate now runs as a search of its own, unless it has a `FILTER` or a `numeric` or `interval` value, or the groups exceed the tree.

## Results

The slope columns are medians of three runs on day files of `96f65fd3`, which lack the second level of hot texts. The answers equal those of `ada82df2`.

| Query | 1 day, before | after | 3 days, before | after | 31 days by slope | Repeated | Goal |
|---|--:|--:|--:|--:|--:|--:|--:|
| Mode | 0.84 s | 0.40 s | 1.02 s | 0.45 s | 1.3 s | 1.8 to 1.9 s | 3 s |
| Top-3 | 1.44 s | 0.65 s | 2.07 s | 0.86 s | **3.7 s** | **3.0 to 3.7 s** | 3 s |
| p95 | 0.87 s | 0.65 s | 1.65 s | 0.76 s | 2.3 s | 2.4 to 2.8 s | 3 s |
| The bill | 0.40 s | 0.31 s | 0.82 s | 0.61 s | 4.8 s | 4.3 to 4.5 s | 5 s |
| One customer's bill | | 17 ms | | 23 ms | 0.11 s | | 0.3 s |

Wall times of the searches were up to 45% longer. The windows start at a whole hour: one that does not adds 0.5 to 0.7 s to each search, for the rows and texts of the cut hours.
Four days have a third of a month's absent candidates and an eighth of its deep lookups, by the simulation, so a real month's top-3 is likely to take about 1 s more.

These are single runs with 31 copies of one day file, which has no drift at all: there a top-3 takes 2.0 s. "Before" already has the earlier changes of this entry.

| Query | Before | After |
|---|--:|--:|
| Top-3 per customer by bytes | 6.2 s | 3.1 s |
| Top-10 per customer | 7.2 s | 6.0 s |
| Top-3 per expression of the customer | 3.7 s | 1.7 s |
| Mode and top-3 per customer, of status 200 | | 2.0 and 2.9 s |
| Mode or top-3 per status | | 35 ms |
| Sum or count under a size bound | over 4 s, extrapolated | 9 to 28 ms |
| Median latency | 1.5 s, extrapolated | 9 ms |
| Percentile of `status = m OR customer = c` | 1.2 s | 0.24 s |
| Sum of `size >= n OR status = m` | 3.6 s | 0.23 s |
| Latency percentile of a prefix and a size bound | 1.7 s | 0.6 s |

On the thin shards, with 8 workers on 3 cores, a worker took 2.6 s for the mode, 3.0 s for the top-3, 0.9 s for the p95 and 1.1 s for the bill, in 6, 4 and 3 rounds for the first three. All answers were right.
For M8, 120 production queries took 2 rounds at the median and 4 at most, both for one day and for 31.

For P5, one warm worker takes 0.1, 0.2 and 0.3 s for the three searches on a day file of 10^8 records. Hourly segments, which the current day has, still take 0.9, 1.5 and 0.6 s. Neither was run on 1,000 workers.

The new projections take about 0.7 bytes per record of `cdn`, which brings it to 26.5 against M7's 26. The histograms of the latency take 1.3 more for `month`.

## Misses

| Miss | Profile | Remedy |
|---|---|---|
| Top-3, 3.0 to 3.7 s | Texts of candidates 23%, listing leaders 17%, absent candidates 12%, deep lookups 11%, collection of garbage 9% | Hot texts of all leaders are stored since `ac400a07`, but were not measured at this size. Preallocated lists gained nothing measurable |
| Four extents a day: mode 5.4 s, top-3 7.5 to 9.8 s, p95 6.6 s, with 124 files of 2.5 x 10^7 records | The cost is files times groups. Texts take 2.5 s and leaders 1.7 s | One day file for all extents of a worker's day |
| A selective filter: top-3 of cache misses 13 s, mode of status 404 14 s | Most groups' leaders are ties at a count of 1 or 2, which no bound excludes | None known that reads less than those cells |
| A latency percentile with a low size bound, 9.4 s | It read most value cells | The histograms of both measures are meant for it, but were not measured at this size |
| 99 percentiles send 2.4% of the raw size | Not worked on | |

## What the tests found

Nine mutations of the new bounds were tried. The randomized differential tests detected six. They missed a leader that shares its hash, a negative surplus, and a halved bound on a cluster's other keys,
so `TestLeadersAtTheLimitsOfTheBoundsOfDayFiles` constructs those cases, and detects all three. The first version of the separate searches panicked for an aggregate of single records, which only an end-to-end test ran.
The division of an `OR` first sent every percentile whose cut hour has late records to the value cells, at seven times the cost. Its answers were right, and the repeated files have no cut hour, so neither showed it.

## Interactions

| With | What happens | Tested |
|---|---|---|
| A retry, a late request | Each round is a pure function of its ranges | by the simulation's hedges and faults |
| A retraction, an old snapshot | Excluded rows are subtracted from exact totals, and batches that the file lacks are added from segments | differential test |
| The expiry cutoff | It is a condition on the time | as a window |
| A late record | It is subtracted as a surplus row, unless a weight is negative | differential and constructed tests |
| NULL keys and sums | NULL is looked up in its own tier. If NULL sums rank first and the measure has NULLs, the segments answer | differential test |
| `ADD COLUMN` | An extent without the column uses the segments | differential test |
| A day file without the new projections | Each is optional, and the search reads tiers instead | by the runs on setup D, whose files lack the newest ones |
| A repair, a restore, a crash, a full disk | Queries write nothing; see [the lifecycle](day-file-lifecycle.md) | there |
| The memory budget | Totals, candidates and merged groups are reserved. With `--memory 200MiB` the bill of 3 days takes four slices and 1.4 s | the memory tests; not with concurrent merges |
