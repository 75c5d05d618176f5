# Sums, the bill and percentiles on day files

## Problem

In release 0.3.0, day summaries answered only sums and percentiles whose filter was a window and a customer. Everything else read the segments: the bill took 79 s for four days, and a p95 for every customer
about as long as a mode ([baseline](month-baseline.md)). The [day file](day-file-format.md) has totals, histograms and value cells, and [one planner](day-file-queries.md) chooses among them.
The searches for percentiles, however, were built on random samples, which a histogram does not have, and a bill made a row of each interval.

## Decisions

**Aggregate each day on its own codes.** A group is the mixed-radix number of a dictionary code and a bucket index, so a cell costs one array update. Keys are decoded once per day and group, and for a bill once per customer.
Excluded rows are aggregated by the segment code, translated into those numbers and subtracted in the same arrays. So a group that a retraction has emptied, or whose sum has become NULL, never leaves the day.
The alternative, to subtract in the final table, needed hidden counts in the table and in the series.

**Tell the search about the grid.** These options were weighed for the first round of a percentile:

| Option | Why not, or why |
|---|---|
| Real samples from value cells | Reads a page per sample |
| Samples interpolated within buckets, with a variance | The error is the same on all workers, so variances do not add: 1,000 workers would understate it 30 times. One popular object moves a percentile across its bucket |
| A round of its own for histograms | Segments would have to answer it too, and it adds a round |
| **One sample per bucket, and a flag** | The driver widens its guess to whole buckets, which is what a worker reads anyway. Samples of segments mix in unchanged |

The bounds of a guess are the first and the last number *of* the bucket. Bounds just outside it look natural, since a bracket is open, but their positions would need the values of both neighbors.

The search for all groups took 256 unweighted samples per group, with a margin of 4.6 standard deviations. That is a guess of about 30 buckets. Its sections now carry a histogram, and the verifier guesses one bucket,
or two within 5% of an end. A cut day has only a coarse histogram per customer. Coarsening all days to it would quadruple the reads of a month, so the coarse counts are divided in the proportions of the fine days.
Without groups, the coarsest grid is used, because a miss there costs more than four buckets do.

**Keep the count of each distinct value between rounds.** Reading the bucket again in each round would need no memory, but cells are not sorted by value, so each round would narrow by about 10 and not by 400.

**One engine for both searches.** A search without groups is one group with an empty key.

## What each change gained

One shard of `month`, 10^8 records a day, one core. Other jobs overloaded the machine two to nine times, so CPU times vary by up to 2x. "Cold" is a restart and evicted files, with a window of three days that cuts four files.
"Warm" is four whole files on two workers, in CPU time.

| Change | Query | Before | After |
|---|---|--:|--:|
| Stop listing a projection's pages once they exceed the best scan. The directories of key cells and value cells had cost 60 ms a day, more than the totals | invoice, cold: time in directories | 84 ms | 11 ms |
| | bill, cold: the same | 251 ms | 40 ms |
| Return "too many groups" at once, and not after the segments have found the same | bill of 3 days, cold: that round | 900 ms | 204 ms |
| Subtract late rows from a projection without a time column | invoice, cold: time in cells | 167 ms | 94 ms |
| Count a bucket's values in an array, and not in a hash table that is then sorted | p95, cold: second round | 305 ms | 194 ms |
| Translate a pattern into zones once, and test zones with a bitmap | p95 of an infix, cold: first round | 597 ms | 355 ms |
| Merge histograms, and do not sort them | p95 per customer: time in that step | 263 ms | 39 ms |
| Read the small groups apart from the others. Their buckets times the others' keys had selected every cell | p95 per hour, warm | 10 s | 0.5 s |
| Report a histogram for a small group too, which replaced that | p95 per customer, 8 shards of 400,000 records a day, CPU | 4.6 s | 2.0 s |
| Leave a task with under 512 records per group to the segments | the same | 2.0 s | 0.66 s |
| Drop the leaves that the bucket decides, so that a projection without the latency serves | p95 of `size >= n OR latency >= m`, warm | 2.8 s | 0.5 s |
| Test a pattern on the whole dictionary in a long scan | p95 of a suffix, warm | 25 s | 10 s |
| Read its texts in batches | p95 of a suffix, cold | 15 s | 8.6 s |
| Series for a ranking of time buckets | bill by `row_number`, 3 or 4 days | 44 s | 1.5 s |
| Make only the row with the number that the filter keeps | the same, warm | 1.5 s | 0.8 s |

These were not timed alone: the bit packing of series, the estimate that replaces a bill's first small slice, the histogram for one operand of an `OR`, and the memo of an expression.

## Results

Medians of three cold runs on one core, with checked answers. Both windows cut a day at each end. The last column **extrapolates** along their slope, which multiplies the noise by 14.

| Query | 1 day | 3 days | 31 days | Goal |
|---|--:|--:|--:|--:|
| p95 | 0.24 s | 0.28 s | 0.8 s | 0.4 s |
| p95 of a cache status | 0.23 s | 0.24 s | 0.3 s | 0.4 s |
| p95 of an infix | 0.40 s | 0.49 s | 1.7 s | 1 s |
| Sum of a prefix | 0.10 s | 0.11 s | 0.3 s | 0.2 s |
| Invoice | 0.32 s | 0.38 s | 1.2 s | 0.5 s |
| The bill | 0.30 s | 0.57 s | 4.3 s | 5 s |
| One customer's bill | 13 ms | 17 ms | 70 ms | 0.3 s |
| p95 per customer | 0.57 s | 0.99 s | 6.8 s | 3 s |
| p95 and top-100 of `size >= n OR status = m` | 0.19 and 0.27 s | 0.24 and 0.33 s | 1.0 and 1.2 s | 6 s |
| p95 of `size >= n OR latency >= m` | 0.30 s | 0.45 s | 2.5 s | 6 s |
| Sum of `size % 16 = 3` | 1.1 s | 1.7 s | 10 s | 6 s |
| p95 of a suffix | 6.6 s | 8.6 s | 36 s | 6 s |

A second estimate compared two whole files with four, evicted, in a running worker. A further day then cost 76 to 89 ms for the bill, 47 ms for the p95 per customer, 11 ms for the infix, and under 2 ms for the plain p95 and the invoice.
That would be 3.1 s and 2.3 s for the first two. It is too low, because the shorter window also reads late rows and short scans stay cached. The table's slope for the p95 per customer is too high, because a large share of
cut days makes guesses miss. No month has been measured. The bill sends 5.5 MB a day, or 170 MB for 31.

On 8 shards of 400,000 records a day, these queries and 300 of the month mix had correct answers, and the percentiles without groups took at most three rounds.

| Miss | Profile | Roofline and remedy |
|---|---|---|
| The fixed 0.15 to 0.3 s | The two cut hours or slots come from cold segments: 70 MB, mostly dictionaries of sizes and times, and a third of it page faults | The cells of the whole days take 20 to 90 ms. Smaller row parts would remove most |
| An expression | Per day: reading 175 MB takes 170 ms, decoding three columns 180 ms, and the memo and other evaluations 240 ms | 60 ms at 3 GB/s. A projection of (value, count) would have a few million cells, not 62 million |
| A suffix | Per day: decoding 28 million texts takes 0.3 to 0.5 s, and reading 610 MB about as long. The cut hours test their texts again, for 1.9 s | 0.2 s for the bytes alone, which is the whole goal. Only an index of extensions, like that of directories, can meet it |

## Wrong guesses, and what the tests found

- The benchmark wrote the bill with `row_number`, which never reached the series: it ran as a search for leaders on the segments. It now uses the form of the billing guide, and both forms use series.
- "The cheapest histogram is the best." With small pages, one without extremes was cheaper, and a point mass was then read from its cells. A histogram with extremes now comes first.
- "Every group has a section." Tasks count nothing above a bracket, so a guess below all values has no section, which the driver took for a lost report. Samples cannot cause that, but a divided coarse count can.
  A test with deliberately wrong histograms found it.
- "Any failure may fall back to the segments." A slice of a bill that exceeds the memory must fail, so that the driver divides it. The fallback would have read a month of segments for each part.
- A draft of the batched reads skipped the dictionary's untouched chunks. The differential test failed, but the benchmark's check passed: that p95 is the size of one popular object, with or without half of the records.
- Package `intpack` did not suit series: it pads two numbers to eight, and panics on malformed input.

## Interactions

| With | What happens | Tested |
|---|---|---|
| A retry, a late request | A round is a pure function of its ranges. Loaded buckets are stored only when complete | by the simulation's hedges and faults |
| A retraction, a pin, an old snapshot | The excluded rows are subtracted per day, or batches that the file lacks are added. Extremes, and more than 100,000 excluded groups, use the segments | differential test |
| The expiry cutoff | It is a condition on the time | as a window |
| A late record, a wrong clock | It is in the slot of its own time. Beyond 4,096 buckets, the times outside the day come from the segments | differential test |
| `ADD COLUMN` | An extent without the measure or a key uses the segments | differential test |
| A drop and a reused name | Files belong to extents, and columns are matched by ID and type | no |
| Overflow, infinities, NaN | A file has sums only if their absolute values fit 63 bits. Days are added in 128 bits | differential test |
| A repair, a backup, a restore, a crash, a full disk | Queries write nothing; see [the lifecycle](day-file-lifecycle.md) | there |
| A damaged page | The round is repeated on the segments | for each operator |
| The memory budget | Arrays, histograms and values are reserved. A refusal divides a slice, or leaves the query to the segments | no |
