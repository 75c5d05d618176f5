# Ranking an identifier in cut windows

## Problem

On [ten days](month-on-day-files.md#the-slowest-queries), the five slowest queries of the month mix ranked clients over 2 to 7 hours, in 0.9 to 3.2 s. None had been profiled.

## Method

Setup D with four days of 10^8 records, one pinned thread, `--memory 4GiB`, and files evicted before each query. The old side is `b5555074`. Other jobs kept the load average of the 32 cores between 35 and 290,
and one query varied by up to 2x, so the bytes read are the steadier figure. The machine has no instruction counters. All times are the worker's CPU time. A build that prints each step gave the next table.

## Where the time went

The limit counts the bytes that this format must read at 2 GB/s, and 3 ns for each cell or row.

| Step | Before | Limit | Now |
|---|--:|--:|--:|
| Looking up a few light clients in a window: their key cells are in no order of codes, so each takes its whole tier | 0.5 to 1 s, 570 MB, in each verification | 15 ms for each segment that has one | 35 to 210 ms |
| The day after the window: it has only late records, but its bounds describe all of them | Half of the residual, so often one tier more | 20,000 to 150,000 outlying rows | 2 to 30 ms |
| Those late records after a fallback: segments copy them only for the key column | 860 MB in all for 7 hours | 200 MB | 315 MB |
| One light tier of 8.5 million cells, of which 1.5 million match | Two passes, 210 MB | 80 ms, 105 MB | One pass if the memory allows |
| Summing 2 to 3 million rows of a cut hour by client, warm | About 100 ns per row, by a sort (on a thinner day) | 7 to 10 ms | 45 to 100 ms, or 20 to 30 ns per row |

## Changes

| Change | Gain by itself |
|---|---|
| A day with only late records switches to its outlying rows as soon as another day's next tier, or a lookup, costs more | Top-100 by bytes, 7.4 hours: 1,139 to 284 MB. Over 21 hours: 176 to 0 MB, warm |
| A light key is added up from the segments whose hash indexes have it. The scan reads the key column first, and the other columns only where it has rows | The same queries of 2.4 and 7.4 hours, warm: 685 to 0 MB, and 284 to 6 MB |
| The fallback of an identifier cuts all slots, and keeps the outlying rows. Its segments share one search | `%/img/%` by bytes, 7.2 hours: 859 to 315 MB |
| A row costs half a cell for counts and one for sums, and four times that in a whole day; it was 8. The estimate uses the predicted k-th weight | `%/api/%`, 3.7 hours: 701 to 94 MB |
| Only as many days read a large tier as two fifths of the k-th weight needs, and a day goes no lower than its share | Top-1,000 of expired records, four days: 318 to 172 MB |
| One `weightbound.Sketch` for tiers and rows. The tiers buffer their matching cells, so they need no second pass | Top-1,000 of `%/js/%`, four days: 858 to 606 MB; the final run read 778. On the rows it was not timed alone |
| The sketch also for the hourly tiers of the key column | Their share of four top-1,000 profiles fell from 1.2 to 0.9 times that of the cut hours |
| The table of counts serves segments of up to 2^23 keys; the runs of a pattern are counted before they are listed | Not timed alone. The listing was 13% of the profile of flat keys |

## Results

Three alternated runs, as the median and the maximum. "First" is the first run of each query after a restart. All answers were equal.

| Ranking of clients | First, before | Now | Warm, before | Now | MB before | Now |
|---|--:|--:|--:|--:|--:|--:|
| Top-10 by bytes, `%/img/%`, 7.2 h | 5,560, 6,277 | 1,432, 1,535 | 4,983, 6,418 | 755, 889 | 1,745 | 315 |
| Top-1,000, `%/css/%` and a status, 2.1 h | 2,650, 3,072 | 651, 707 | 665, 775 | 439, 469 | 405 | 68 |
| Top-100, `%/api/%`, 3.7 h | 685, 765 | 372, 447 | 209, 330 | 134, 179 | 239 | 94 |
| Top-100 by bytes, 2.4 h | 2,219, 2,602 | 534, 632 | 2,131, 2,393 | 362, 508 | 1,076 | 55 |
| The same, 7.4 h | 2,076, 2,615 | 913, 974 | 1,962, 2,329 | 635, 683 | 1,330 | 247 |
| Top-10 by bytes, cache misses, 5.2 h | 377, 413 | 448, 475 | 153, 164 | 178, 190 | 146 | 134 |
| Top-1,000, expired, four days | 2,233, 2,764 | 625, 648 | | | 329 | 136 |
| Top-1,000, `%/js/%`, four days | 2,503, 2,552 | 1,495, 1,782 | | | 860 | 778 |

The whole mix ran once, with 1,200 queries of three seeds that nothing was tuned on, and both sides at the same time on two cores. It includes that day's other changes. A long window is **extrapolated** to 31 days
as in [month-tuning.md](month-tuning.md#method). All 1,623 answers were equal.

| CPU ms | p50 | p90 | p99 | Maximum | Over 1 s | Up to a day: p90 | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 47 | 218 | 1,116 | 3,628 | 12 | 173 | 668 |
| Now | 49 | 212 | 766 | 2,507 | 9 | 161 | 454 |

So the p99 has a margin of three queries on a busy machine, and **the p90 of 150 ms is not shown.** Both measurements precede the last change, which took the predicted weight out of the key column's fallback again.

## What stands in the way

| Miss | Measurement | What would reach it |
|---|---|---|
| The p90 of short windows | Top-1,000 and flat keys lie around it, and no symbol has over 8% of either. A window opens 3 to 5 segments, and one with 3,000 matching rows costs 7 ms warm and its whole time column cold | [Rows in time order](cut-hours.md#options-for-the-rows) |
| Clients under an infix, 10 s a month or more | 8 to 25 million cells a day, of 9.6 bytes each. Their bytes alone take 1.3 to 4 s a month | Bounds by directory name, and cells without hashes |
| Top-1,000 URLs under a size, 1.6 to 2.3 s a month | 50 to 80 ms a day. In the profile of all top-1,000, the tiers have 30% and the verification 23% | Lanes of 32 bits |
| Top-100 clients by bytes across midnight, up to 2 s cold | A leader of one day is light in the other. Some hundred such keys are in every segment and every page | The hour in the totals of all keys |
| Warm top-1,000 URLs under 8 hours: 60 ms against 34 on the slim segments, and up to 3.6x | The fifth tier has 0.7 million cells, where a segment has a directory. The other classes of URLs take 0.5 to 1.1 times as long as the segments | |

The [projection of rare tuples](month-tuning.md#rare-dimensions) was not built. It changes the format, and the mix had no such query among its slowest.

## Tried and removed

| Design | Result |
|---|---|
| The predicted weight in the fallback of the key column | `status = 404` read two light tiers: 275 ms warm in place of 155, and no less cold |
| A cut hour's residual of 0.6 times that of the days, in place of 0.25 | One class read 18% fewer bytes, and two others 15 and 29% more |
| Preferring an identifier's totals in key order at 10 times the cells, in place of 3 | Up to three times the bytes, and no less time |
| A buffer of runs of 40 bytes for the sketch | Finding the runs took as long as the sketch. It now has the pages' columns |

## Wrong guesses

- That the cut hours dominate these queries. The verification did, for one key among 953.
- That a fallback has to leave the whole task to the segments.
- That random queries would test the guards of the row lookup. Two of three mutations survived until the test had fixed queries, and seeds with an excluded record of a leader.

## A panic

The second read of a partial tier could replace all tiers by the outlying rows, while `lowerResidual` kept the original bound of its loop. That needs a first read from untiered cells that were cheaper than those rows.
`TestSecondReadOfATierMaySwitchToTheOutlyingRows` sets up that state, and panicked. No query has shown it.

## Interactions

No format changes, and a round remains a pure function, so retries, late requests, repairs, backups, drops, crashes and full disks meet nothing new.

| With | What happens | Test |
|---|---|---|
| A retraction, a pin, an old snapshot | A day with excluded batches looks up cells, not rows, because those are subtracted later | `TestRankingsOfAnIdentifierInCutWindowsEqualTheReference` |
| An `OR` that is ranked as two parts | The same: the rows do not tell the sides apart | The same |
| A late record, the expiry cutoff, NULL times | The rows of a lookup are those of the uncut slots, or without a time | The same |
| Keys with one hash | A row lookup compares texts | The same |
| `ADD COLUMN` | A file without the key or the weight is not used | The differential tests of day files |
| Negative, NULL and huge sizes | The sketch adds positive parts, rounded up, and saturates | `TestSketchSelectsEveryCodeAboveTheResidual`, `TestTotalsEqualNaiveGrouping` |
| The memory budget | Counters and buffers are reserved. Without room, a tier is read twice, and rows are summed without a sketch | The same tests, with small limits |
