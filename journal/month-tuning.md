# Tuning the rankings of a month

## Problem

On [day files](month-on-day-files.md), the month mix had a p99 of 1.5 to 1.8 s for a month of three days, and its slowest query took 22 s. The goal is 1 s for 31 days.

## Method

Setup D with four days of 10^8 records, one pinned thread, `--memory 4GiB`, and files evicted before each query. The worker keeps its own cache, as in `bench --evict`. Each window of over a day also ran without
its window, which gives the cost of a whole day. The month is **extrapolated**: the query's own time, plus that cost for each further day of the window that it would have in a month of 31. The rest of its time is the cost of the cut days.

All times are CPU times of single runs. The machine had a load average of 40 to 600 on 32 cores, so one query varies by up to 2x. The extrapolation is too low in two ways: four days fit the cache better than 31,
and a month's drift needs more lookups. It is too high where the k-th total of four days is so small that no tier can be left out. "After" includes the work of the same hours on cut hours, sums and percentiles.

## Where the time goes

900 queries of three seeds. The changes were chosen on these.

| Month mix, ms | p50 | p90 | p99 | Maximum | Over 1 s | Up to a day: p90 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 55 | 318 | 3,450 | 42,898 | 22 | 189 |
| After | 42 | 168 | 735 | 21,031 | 6 | 123 |
| After, 1,200 queries of three other seeds | 44 | 206 | 908 | 11,250 | 11 | 131 |

The second set of seeds ran once before the sketch, the cap on the cut hours and the order of the sides of an `OR`, which it prompted; its p99 was then 1,074 ms. Another 2,000 queries had 1,055 ms at an earlier stage.
The production mix on 30 days had a p50 of 85 ms and a p99 of 1,266 ms, of 300 queries.

| Class, over a day, ms | Whole day before: p50, p90 | After | Cut days before: p50, p90 | After |
|---|--:|--:|--:|--:|
| Mode | 1.7, 15.5 | 2.5, 6.1 | 20, 96 | 18, 45 |
| Top-10 | 2.1, 19.1 | 2.0, 6.2 | 26, 116 | 23, 60 |
| Top-100 | 2.9, 20.6 | 2.7, 9.4 | 42, 115 | 34, 84 |
| Top-1,000 | 18.2, 94.2 | 16.7, 48.4 | 110, 531 | 80, 500 |
| Top-10 by bytes | 2.5, 6.1 | 1.5, 9.2 | 34, 152 | 24, 93 |
| Top-100 by bytes | 2.3, 41.5 | 4.0, 12.2 | 83, 254 | 50, 215 |
| Clients | 51.1, 1173.7 | 7.0, 41.1 | 256, 1781 | 99, 163 |
| Percentile of the size | 3.8, 10.4 | 1.8, 4.7 | 37, 184 | 21, 107 |
| Percentile of the latency | 7.8, 51.9 | 1.5, 3.6 | 27, 220 | 38, 494 |
| Sum | 0.7, 6.6 | 0.5, 1.5 | 15, 117 | 11, 88 |
| Count | 0.9, 5.2 | 0.7, 2.5 | 6, 57 | 6, 23 |

The slowest 1%, for one whole day. The limit counts the cells that the stored bounds cannot exclude, at 3 GB/s and 3 ns per cell, and 1 µs for each candidate's text. The last column is what only the matching cells would take.

| Ranking | Before, ms | After, ms | MB read | Limit, ms | With an ideal order, ms |
|---|--:|--:|--:|--:|--:|
| URLs by bytes, a status `OR` a customer | 1,319 | 23 | 3 | 3 | 3 |
| Clients, a prefix `OR` a rare status | 1,225 | 48 | 6 | 4 | 1 |
| Top-100 clients, `status = 503` | 713 | 42 | 3 | 3 | 3 |
| Top-100 clients by bytes, cache misses | 1,174 | 148 | 36 | 25 | 25 |
| Top-10 clients by bytes, `%/img/%` | not run | 970 | 258 | 100 | 45 |
| Top-1,000 URLs, two rare dimensions | 644 | 386 to 635 | 188 | 250 | 1 |
| Top-1,000 URLs, a dimension and a size or an infix | 37 to 94 | 37 to 48 | 5 to 8 | 15 | 5 |

## Decisions, and what each gained

| Change | Why | Gain |
|---|---|---|
| An identifier's cells have its hash, and are sorted by the dimensions before the cluster | A selective filter leaves flat clients all over the dictionary. Their hashes cost 125 MB a day, and no page could be skipped for a status | The second and third row above. It costs 4.4 bytes per record |
| The totals of all of its keys | A client that leads on one day is light on others, where a lookup read its whole tier | Verification of the fourth row: 600 to 50 ms a day. It costs 1.6 bytes per record |
| A prefix implies its clusters | The paths that all customers share widen the zone bounds of every page, and an identifier has no bounds by zone | Not measured alone |
| An `OR` is two readers, and one with a far smaller residual, or a far larger next tier, waits | No bound serves both sides. Dividing alone gained nothing, because both readers descended together | The first row |
| Large bounds are read only if they are smaller than the next tier | Those by zone and dimensions have 890,000 cells | One small customer with an infix: 17 to 10 ms a day |
| Keys are kept in columns, in the order of their hashes, and merged a slice at a time | Each step sorted all entries again | Within the noise on a thin month; 24 bytes per kept key in place of 40 |
| Light keys are dropped before they are hashed; the manifest lists the shared hashes | A kept key is complete only if no dropped one has its hash | With the next row, top-1,000 of 19 hours under two conditions: 1,340 to 481 ms |
| The descent stops at two fifths of the k-th weight if the next tiers are large | A further round takes milliseconds, and a tier up to a second | |
| A sketch drops an identifier's light keys, by a goal that is predicted from the weights | A table of a million keys took 100 ns per cell. Under a filter that the bounds ignore, every excess is 0 until the last tier | Clients by bytes of one customer's `%/api/%`: 320 to 100 ms a day |
| A short window that needs the light tiers goes to the segments | Those tiers have no order by time | `%?s=%` over 13 and 6 hours, warm: 3,382 to 715 and 2,137 to 469 ms. The segments alone take 456 and 188 |
| A histogram can exclude a day | `status = 404 AND size >= 670` read every tier to find nothing | 108 to under 1 ms a day |
| A candidate is also sought among the stored hashes of the tiers that were read | It may be heavy there without a matching record | Verification under an `OR`: 76 to 22 ms a day |
| A derived key is ranked from its exact totals | It read the segments | Not timed after the change. On the thin month it took 3.5 s, and those totals take 0.17 s |
| The share of the disk is 1.5 times the segments, and counts the keys of slim ones | At 3 million records a day, the clients missed a share of 1 in 30 of 32 days. A rebuild after a retraction got a smaller share than the first build | Top-100 clients by bytes, thin month: over 5 s to 1.0 s |

A day of `month` now takes 58 bytes per record in place of 50, of which 5.9 are for the clients. The day file of `wide` takes 55.8 in place of 46.3, and 534 CPU s for 5 x 10^7 records.
A build of `month` needs about 6 GB of scratch files.

### Rejected for the hashes

| Option | Why not |
|---|---|
| The hash in place of the code, which would cost 2 bytes | Ties and filters on the identifier need the order of the codes |
| 24 bits of the hash, for 3 bytes | It needs a second phase, and a sweep over many workers asks for all 40 |
| The key column's cells by dimensions too | A lookup would read 15 pages, and `cdn` would exceed 26 bytes by an estimated 0.5 |

## Rare dimensions

A top-1,000 of URLs under `status = 503 AND cache_status = 'MISS'` matches 55,000 records a day. Its k-th key has one a day, so no bound on a tier can exclude any key, and all 62 million key cells were read.
The missing hashes of the last tier had been blamed. The profile gave them a tenth.

The value cells have the same keys in the order of the size, and an error status has few sizes, so the bounds of their pages exclude nearly all of them. Rankings never used them, because they have no tier.
A reader now adds them up once, if that costs less than the next tier, and finds each key's tier in the stored hashes. The descent, the bounds and the verification are unchanged.

| One whole day, warm, CPU ms | Before | After | Limit of this format | How the limit is counted |
|---|--:|--:|--:|---|
| Reading, filtering and adding up the cells | 200 | 13 | 3 | 0.5 million cells at 3 ns, and a table of 55,000 keys |
| Directories, heavy tiers, merges and verification | 47 | 45 | 10 | 1 million heavy cells, and 5,000 candidates at 1 µs |
| Stored hashes | | 28 | 17 | 20 MB at 3 GB/s, and 3.5 million cells at 3 ns |
| Texts of the last tier; before, with the stored hashes | 29 | 16 | 17 | about 17,000 texts at 1 µs |
| All | 276 | 102 | 47 | |

The next table has CPU ms for four days, as the median and the maximum of three alternating runs. The load average was 150 to 400. "Evicted" follows a restart. All answers equal those before the change.

| Top-1,000 URLs | Warm, before | After | Evicted, before | After |
|---|--:|--:|--:|--:|
| 503 and a miss | 1,395, 1,640 | 429, 439 | 2,601, 2,957 | 1,323, 1,640 |
| The same by bytes | 1,353, 1,664 | 422, 423 | 2,766, 2,792 | 1,106, 1,145 |
| The same for 20 hours | 1,066, 1,067 | 176, 226 | 1,406, 1,511 | 378, 411 |
| 503 and expired | 1,100, 1,104 | 268, 278 | 1,959, 2,172 | 722, 744 |
| 404, expired and `%/css/%` | 794, 851 | 439, 452 | 1,170, 1,335 | 492, 576 |
| 404 and expired, which ends in the sixth tier | 190, 286 | 204, 210 | 214, 321 | 232, 301 |
| A bound on the size, the same | 160, 167 | 172, 209 | 153, 181 | 179, 221 |
| A miss and `%/video/%`, the same | 157, 157 | 163, 178 | 188, 217 | 209, 287 |

The last three rows take the old path. Looking for the value cells is 2% of their profile; the medians differ by 4 to 17%. That profile has no hot spot: decoding 19%, runs 14%, directories 11%, verification 11%, reads 9%.

- **Reading the value cells for each tier,** without keeping their totals, took 665 ms in place of 429.
- **Counting only their pages as the cost of the next tier** made `status = 503` alone descend further, and take 640 ms in place of 186. The cost now includes the stored hashes, and at most 262,144 cells may match.
- **The condition** is one of cost alone, since both projections have all records. A rare dimension that is independent of the size gains nothing. Keeping the totals needs a quarter of the query's memory at most; otherwise each tier reads them again.
  `TestRankingsFromUntieredCellsEqualTheReference` and `TestUntieredCellsAreReadWithAnyMemoryBudget` cover both sides of each. The interactions are those of the key cells.

Extrapolated to 31 days, the class still takes 2 to 3.5 s warm, and 4 to 13 s evicted, where the pages of the dictionary are 40% of the time. **The goal needs another projection,** which was not built:

| Question | Design | Basis |
|---|---|---|
| Which records | Those whose tuple of dimensions has under 0.5% of the day's records. The manifest lists the tuples, and a filter must imply them. | 7 of 15 tuples, with 1.5% of the records. Each other tuple has more matches than 304 and expired, which ends in the heavy tiers. |
| Columns | Those of an identifier's key cells: tier, dimensions, cluster, key, size, hour, hash and count | The client's take 9.6 bytes per cell, so about 0.15 bytes per record |
| Gain | No pass over the stored hashes, and no text before the verification | The same ranking of clients, which have that layout, took 125 and 223 ms warm for four days, and 291 ms and 11 MB evicted. That is still 1 to 2.3 s a month, so its merges and lookups would be next. |

## Real months

- **31 days of 3 million records**, on a RAM disk: 1,200 queries had a p50 of 22 ms, a p99 of 352 ms and a maximum of 1.8 s. The worker peaked at 3.5 GB with `--memory 4GiB`. Another 200 answers were checked, and were right.
- **8 shards of different regions**, with 32 days of 120,000 records and forced day files: 400 checked answers were right. Long windows took at most 4 rounds, and short ones 10. A top-1,000 took up to 0.66 CPU s per worker.
- On setup D, 600 answers of a further seed were checked, and were right. That run shared its cores and preceded the last five changes; its month mix had a p99 of 1.5 s in wall time for three days, all from short windows. The answers of the first 900 queries equal those before the changes.

Four extents a day were not measured again.

## What stands in the way

| Miss | Profile | What would reach the limit |
|---|---|---|
| URLs under two rare dimensions, 2 to 13 s a month | Finding the hashes of the matching keys | [Cells with hashes for only the rare tuples](#rare-dimensions) |
| Clients by bytes under an infix, tens of seconds a month | The bounds describe all directories, so the sixth tier is read, twice. With an `OR` of a customer, four days took 4.2 to 5.8 s | Bounds by directory name, across clusters |
| Top-1,000 under a filter, 1.1 to 2.3 s | Decoding 4 to 8 million cells of the heavy tiers and of the sixth; no hot spot | Lanes of 32 bits in the decoder |
| Clients in windows of 1 to 10 hours, 0.4 to 2 s | Neither the light tiers nor the segments have both an order by time and the hashes | Stored hashes for the identifier in the segments |

## Wrong guesses

- That prefetching would speed up the table of totals. It changed nothing, and was removed.
- That the sketch always pays. In the heavy tiers, whose keys fit the cache, it made a ranking 50% slower.
- That the cut hours could take a residual in proportion to their records. A segment's first estimate ignores the filter, so they got more than the k-th weight, and the search listed all keys. Only a new seed showed it.
- That a row of a segment costs as much as a cell. That holds warm. Cold, the fallback took a top-1,000 of 12 hours from 0.46 to 1.5 s; with a row at three cells it takes 0.37 s. That came after the runs of the mix above.
- That bytes compare two projections. The totals of keys that occur once take a few bits each, and hashing their scattered texts up to 1 µs.
- That a test fails without its fix because it asserts the right projection. The observer also sees the scans of rejected plans. Mutations showed that, and three gaps in the random tests.

## Interactions

| With | What happens | Tested |
|---|---|---|
| A retry, a late request, a crash, a repair, a backup, a drop | Nothing new: a round is a pure function, and the new projections are in the existing parts | |
| A retraction, a pin, an old snapshot | Dropped keys and excluded days are judged on the file's rows, a superset. Excluded rows are subtracted from verified totals only | differential tests |
| The cutoff, a late record | Conditions on the time. An `OR` is divided only within whole slots | the same |
| `ADD COLUMN` | A file without the column has no such projection | the same |
| Keys with one hash | A kept key of a partial tier is trusted only if its hash is not listed as shared | `TestDroppedTwinOfAKeptKeyIsCounted` |
| A file of an earlier build | Has no list of shared hashes, so it drops keys only as before | run on setup D |
| A full disk | The build needs more space; see [its admission](day-file-lifecycle.md#disk-space-of-a-build) | `day_space_test.go` |
| The memory budget | Light keys are dropped if they do not fit, and a table is divided by codes. Only a residual of 0 can still need the segments | differential tests, with small limits |
| `ALTER TABLE ... SET (projected_columns = ...)` | Seals the open extents, because a file follows the options of its batches. Existing files stay | `TestProjectionOptionsChangeTheRolesAndNoAnswer` |
