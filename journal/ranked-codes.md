# Percentiles under a status filter, and their rounds on 1,000 workers

## Problem

Percentiles are a third of the production mix. On one core of a shard of 10^8 `cdn` records, those with a status or cache status over most of a day took 60 ms, against a goal of 40.
The filter's column and the measure are 280 MB, so [no scan can be much faster](filters-and-ranks.md#rooflines). On 1,000 workers, p99 and p99.9 also took a fourth round, of 35 to 47 ms.

All times are from 4 cores of a machine that other work kept at a load of 25 to 55.

## Ranked codes

A segment now stores each column of up to 8 values again, in the order of the main measure. A filter on that copy selects ranks, and the measure's stored counts turn ranks into values.

| Form of the copy | Bytes per record of `cdn` | A query |
|---|--:|---|
| Bit-packed | 0.47, estimated | scans the copy into a bitmap. It was built, but not timed, because the size limit has no room for it. |
| Entropy-coded, with the counts before each page (kept) | 0.16; 0.29 on `wide` | evaluates only the pages around its samples and brackets, so a cold one decodes few |

Time in the engine for 500 percentiles of the production mix, one thread, warm pages; p50 and maximum in ms. The two sides were loaded and run one after the other, and all answers of a later run were checked.

| Filter | Before | After |
|---|---|---|
| `cache_status = 'HIT'` | 26, 64 | 18, 33 |
| `cache_status = 'MISS'` | 22, 60 | 17, 22 |
| `status = 206` | 19, 59 | 18, 27 |
| `status = 404` | 30, 60 | 9, 12 |
| None | 13, 29 | 15, 27 |
| All 500, as the client waits: p99 | 59 | 28 |

What remains is the two segments that the window cuts, whose time column and measure are scanned, and about 5 ms a day for sorting the codes of the late rows. The first queries after a restart take up to 220 ms, while they read and decode pages.

On 32 workers on separate machines, the first version's sample took up to 183 ms. Each sample lay on a random page of the copy, which was rarely cached, and a worker read hundreds one after another.
A sample is only a pivot, so it is now interpolated from the stored counts, unless the filter's share changes near its page. For the first 250 percentiles after a restart, the mean first round under
a cache status fell from 40 to 15 ms on this machine, whose kernel had the files cached, and the mean number of rounds stayed the same. The pages of a bracket are still read one after another.

## A URL prefix

Paths that all customers share are in every page of the key column, so page bounds excluded only half of the pages for one customer's prefix. Such a range of keys is adjacent rows, which the runs of its
first and last key and its stored count prove without reading a row. For 50 percentiles with a prefix, p90 fell from 91 to 15 ms after a restart, and from 15 to 10 ms warm.

## Rounds

**Model results:** the real search and encoding on 1,000 analytic log-normal sources, one seed. Cells are rounds and the bytes of the tasks' reports.

| Values per task | p99 before | p99 after | p99.9 before | p99.9 after |
|---|---|---|---|---|
| 10^8 | 4, 1.4 MB | 3, 4.2 MB | 4, 0.8 MB | 3, 4.8 MB |
| 2 x 10^7 | 4, 1.4 MB | 3, 1.9 MB | 4, 0.3 MB | 3, 1.8 MB |
| 10^6 | 3, 0.7 MB | 3, 0.7 MB | 3, 0.2 MB | 3, 0.7 MB |

The median takes 2 rounds and p95 takes 3, as before. A far tail now gets a first sample of up to 8 times the size, so that its bracket has an upper bound. The second round has as many buckets as let the third
end the search, and the third may have over 10,000 mostly empty ones. Two rounds for p95 would need a count for each of 3 x 10^5 integers from every worker.

## Tried and dropped

| Idea | Result |
|---|---|
| Fill the buckets of a sparse selection row by row, instead of walking the dictionary | The bucket round was up to 15% faster without a status filter, and 50% slower with one. |
| Draw 2,048 instead of 8,192 random rows on a single worker | No gain: the wider bracket costs as much. |
| That, and a sample of 512 | 10% to 30% less CPU for a customer's window on `zipf`, and no clear change for a window alone. |

On `zipf` with 10^8 records and 4 threads, alternated with release 0.1.0, the windowed median takes 4.5 to 5.7 ms against 4.9 to 5.2. With a customer too it takes 7.0 to 8.3 against 4.3 to 4.8:
in time order that customer has two blocks in every other page, and a selection is stored and walked as whole pages of masks.
