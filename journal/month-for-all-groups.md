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

## The cost of a file

Ten real days then [extrapolated](month-on-day-files.md#ten-days) the top-3 to 4.1 s, or 123 ms a day. The following work lowered the cost of each file, without a change of the format.

The method is "Repeated": one process opens hard links of the day files as separate stores, and runs one query without a window on one core, with an empty page cache. Most reads hit the operating system's cache.
"31 days" is the four files of setup D. "124 files" is three files of 2 x 10^7 records with another seed, and stands for four extents a day. The load average was 40 to 90, and one binary varied by up to 2x,
so a difference under 20% means nothing. The old side is `b5555074`. Both sides gave the same rows, and `--queries month-customers --cold` found the new side's answers correct on three days.

| CPU s, three alternating runs | Before | After |
|---|---|---|
| Mode, 31 days | 1.1, 2.1, 2.3 | 1.0, 1.5, 1.6 |
| Top-3, 31 days | 3.1, 3.6, 4.0 | 1.8, 1.9, 2.2 |
| p95, 31 days | 1.8, 2.0, 2.3 | 1.6, 2.0, 3.4 |
| Mode, 124 files | 6.2, 6.7, 7.6 | 3.6, 3.9, 4.1 |
| Top-3, 124 files | 6.5, 8.1, 8.6 | 4.4, 6.1, 7.4 |
| p95, 124 files | 4.1, 4.7, 5.5 | 3.7, 5.1, 5.2 |
| Mode of status 404, four days | 1.04, 1.24, 1.19 | 0.73, 0.80, 0.79 |
| Mode of status 503, four days | 1.70, 1.91, 1.74 | 1.18, 1.17, 1.01 |
| Top-3 of cache misses, four days | 1.87, 1.98, 1.60 | 1.51, 1.55, 1.26 |

Four days have fewer absent candidates than a month, so a real top-3 is likely to take about 1 s more than this table shows. That puts it near its goal, on either side.

### Where a top-3's day goes

This is one profile of each side. The process hardly waits: its wall time is within 5% of its CPU time. The limit counts 3 GB/s for the bytes, 1 ns for each decoded value, and 0.3 us for a text.

| Step, ms per day | Before | After | Work | Limit |
|---|--:|--:|---|--:|
| Count the groups, and match their keys twice | 7 | 3 | 50,000 cells; 4,500 texts three times | 0.5 |
| List the leaders | 17 | 7 | 257,000 cells of four columns, 1.9 MB | 1.7 |
| Report and merge the lists | 9 | 4 | About 100,000 entries | 0.5 |
| Find the candidates among the leaders | 5 | 5 | The same cells, from the page cache | 0.5 |
| Exclude the absent candidates | 11 | 14 | A page of 2,048 prefixes for each of about 1,000 | 4.5 |
| Look up the others | 11 | 7 | Two pages for each of about 150 | 1 |
| Read and compare the texts | 18 | 19 | 13,000 texts, in most pages of the hot copies | 6 |
| Garbage collection | 9 | 7 | 20 MB of new memory | 0 |
| All, with the driver | 91 | 71 | | 15 |

### Each change

| Change | Measured on | Before | After |
|---|---|--:|--:|
| List hashes and weights straight from the leaders' columns. Each cell had become a total of 40 bytes, which was copied three times | First round of a top-3, ms per small file | 27 | 14 |
| Add the texts in a `keyindex`, not in a map of strings | That step, ms per small file | 4.2 | 1.9 |
| Divide the codes among the hot levels in place | The same | 5.0 | 2.4 |
| Decode a small dictionary in sequence, in one function where there were three loops | The same, for the groups' keys | 3.2 | 1.9 |
| Reject a larger projection by its root, without listing its pages | Counting the groups, ms per day | 3.9 | 1.9 |
| Send the candidates that lead no cluster straight to the hash index | Lookups, ms per day | 11 | 7 |
| An only task reads a group down to half of its k-th weight, not to a quarter. Measured at 0.45 | Top-3 of cache misses: hashed texts per day; cells of the last tier; candidates | 43,000; 4.8M; 14,415 | 19,700; 3.0M; 14,481 |
| Read the value cells of an error status in place of the tiers, and stream the light keys' texts past the cache | Mode of status 503, and top-3 of 404, s for four days | 1.3 and 1.8; 1.5 and 2.0 | 0.9 and 1.0; 1.2 and 1.5 |
| Pool the buffer that decodes a page of numbers. It had escaped to the heap | One customer's sum over a cut window, cold, ms | 22, 26, 23 | 17, 15, 13 |

The value cells keep the answer only if all matching ones are in one bucket, because only then are the cells of a key adjacent. The search reads the pages whose bounds leave that open, and otherwise uses the tiers.

These failed:

- **Value cells of several buckets, added up in a table.** A cell cost 60 ns, and `status >= 400` took 2.1 to 3.3 s against 1.6 to 1.8 s from the tiers.
- **Prefetching a group's histogram**, since those of all groups take 18 MB. The p95 did not change.
- **Searching the prefixes of `HasPrefix` by column** showed no gain through the noise: decoding the page costs more than the search. It stays because it replaced closures by `slices.BinarySearch`.

### What stands in the way

| Miss | Measurement | What would remove it |
|---|---|---|
| Four extents a day | A file of a fifth of the records has 93% of the leader cells and as many candidates, so it costs about 50 ms against 60 | One day file for all extents of a worker's day |
| A selective filter: 6 to 12 s for a month, in proportion to the four days | The bound on a cluster's other keys ignores the filter, so 3,600 to 4,500 groups go deep. For cache misses they read 11 million cells and 40 MB a day, and hash 20,000 scattered texts | Leaders for each cluster and value of a dimension: an estimated 2.5 million cells and 17 MB a day. Not built |
| Flat keys: the mode of the client for each customer | The listed totals exceed 4 GiB's share for queries, and the segments answer. It had not finished after 40 s for 6 x 10^7 records on either side, nor after 580 s for four days | Not known. Nearly every pair of customer and client is distinct, so every hash has to be listed |
| Scattered lookups | Each loads the page index of its chunk, at 64 bytes a page: 6.7 MB and 5 ms a day, and most of what the collector scans | Reads past the cache that decode only the entries which they need |

The flat keys are no regression. This is that mode on one day of 1.2 x 10^7 `month` records, with two one-thread workers, a load average of 120 to 300, and two or three queries after each start.
The CPU time is that of all nodes, and includes their background work after the start. All answers were equal.

| `--memory` | Rounds | 0.3.0, CPU s | With day files, CPU s |
|---|--:|---|---|
| 4 GiB | 6 | 11.5, 5.9; 11.7, 5.9, 5.1; 11.8, 5.2, 4.9 | 11.4, 12.9; 12.0, 15.6, 5.4; 8.6, 5.8, 5.0 |
| 1 GiB | 14 | 30.9, 26.4; 27.2, 21.5 | 12.5, 12.0; 11.6, 7.9 |

A mutation that halves the weight of the dropped leaders, and one that loses a key's sum at the end of a page, passed the differential tests, because the allowed residual has a margin of two.
`TestLeaderListerEqualsNaiveSums` checks both. `TestLeadersFromUntieredCellsAddUpTheBucketsOfAKey` fails if the condition of one bucket is removed.
No change adds state that outlives a round, so the following table applies to them too.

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
