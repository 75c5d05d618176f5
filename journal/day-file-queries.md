# Planning queries on day files, and ranking keys from weight tiers

## Problem

Release 0.3.0 ranks a month from 720 segments, unless a day summary has the exact filter. A top-100 by bytes with a bound on the size took 12 s for four days
([baseline](month-baseline.md)). A day file has about fifty projections, so each operator would also have needed its own rules for choosing one, for windows and for snapshots.

## The planner

One planner serves all operators: `matching records = cells + added rows - excluded rows`. It knows kinds of columns, and no projection by its name.

| Question | Chosen | Rejected |
|---|---|---|
| Conditions on the time | A time leaf may be anywhere in the filter. Every slot that contains one of its bounds is cut, and the leaves are then exact on the other slots. | Splitting off a window from the top-level conjuncts, as the summaries did: an `OR` or `extract(hour ...)` then disables everything. |
| Which projection | Two steps. The cover is chosen from the manifest alone, and each scan then takes the projection with the fewest bytes in its directory. | One choice by total size: the best projection differs from tier to tier. |
| Late records of a cut hour | A projection of the outlying rows, with their hashes | The segments' lists of late rows: 25 to 48 cold segments for each end of a window. Without the hashes, 5,000 to 80,000 texts are read for each end. |
| Excluded batches | Subtracted from the cells only; the added rows simply use the live batches. The store then rebuilds the file without them. | Subtracting from the task's total: a key's existence would need the counts of the added rows too. |
| A failure | Any error repeats the round on the segments, and the search stays there. | A fallback for each day inside each operator |

## Rankings

The days of a task descend together, one tier in each step, and only as many days as the goal needs. The goal follows from the merged list, so a day is not read deeper because its own k-th key is light.

- **A hash that was found needs no lookup,** only because the build gives colliding keys one tier. Without that, a light twin would be counted in one day and missed in another. The test has integers with equal 40-bit hashes.
- **For the same reason, a verification ignores the preview** of the last tier, which has only its heavier keys.
- **Excluded rows are subtracted only from verified keys.** A remaining sum other than 0 proves that the key exists and is not NULL, so the counts are scanned only for the others. With negative values the cells are no upper bound, and the extent is left to the segments.
- **Groups descend per day,** and keep only the totals of their leaders between rounds. Merging 5,000 groups across days before choosing their depths would hold about 360 MB for a month.

## Measurements

Four days of `month` at 10^8 records, one pinned core, `--memory 4GiB`, a restart and evicted files before each query, medians of three. The machine had a load average of 40 to 120 on 32 cores, so all figures are CPU time, and
even that varied by up to 2x. The 3-day window starts at an arbitrary second; for the last two rows it starts at midnight in New York. The cost of a whole day is a quarter of a query over all four.
Thirty days are **extrapolated** as the 3-day window plus 27 whole days. That understates the lookups which a month's drift needs. Every answer was checked.

| Class | 0.3.0, 4 days, s | 3 days, ms | Whole day, ms | MB per day | 30 days, s | Goal, s |
|---|--:|--:|--:|--:|--:|--:|
| Top-100 | 0.8 | 107 | 4.5 | 0.3 | 0.23 | 0.5 |
| Top-100 by bytes | 2.3 | 268 | 5.4 | 0.4 | 0.41 | 0.5 |
| Top-1,000 | 2.1 | 285 | 24 | 2.4 | 0.94 | 1.5 |
| Top-100, small customer | 0.2 | 71 | 15 | 0.7 | **0.48** | 0.3 |
| By bytes, 1% customer | 3.9 | 103 | 7.1 | 0.8 | 0.29 | 0.3 |
| Top-1,000, 1% customer | 3.0 | 250 | 39 | 7.3 | **1.3** | 1 |
| Top-100, status | 1.3 | 122 | 4.4 | 0.3 | 0.24 | 0.6 |
| By bytes, cache status | 3.5 | 417 | 27 | 2.4 | 1.2 | 1.2 |
| Top-100, size | 7.8 | 282 | 24 | 5.6 | **0.92** | 0.7 |
| By bytes, size | 9.5 | 317 | 18 | 3.6 | **0.80** | 0.7 |
| Top-100, infix | 0.8 | 201 | 19 | 1.2 | 0.70 | 1 |
| Top-100, flat keys | 39 | 1,452 | 240 | 93 | 7.9 | 20 |
| Top-100 clients | | 282 | 6.0 | 0.3 | 0.44 | 1 |
| Top-1,000 clients | | 730 | 34 | 2.2 | 1.6 | 2 |
| Mode for every customer | 22 | 938 | 170 | 27 | **5.5** | 3 |
| Top-3 for every customer | 31 | 1,519 | 276 | 52 | **9.0** | 3 |

The mixes, with all operators, a month of 3 days, evicted files and 200 queries each: `month` had a p50 of 49 ms, a p99 of 0.96 s and a maximum of 2.9 s, and its windows of up to a day a p90 of 250 ms.
`month-production` had 52 ms and 0.57 s.

### Each change

The runs before and after a change were minutes apart on the loaded machine, so only the large factors are reliable.

| Change | Query | Before | After |
|---|---|--:|--:|
| Day files without the retracted batch, and so no subtraction; with the next row, and fewer outlying rows | top-100, 3 days | 773 ms | 155 ms |
| List only the heavier late records; give the cut hours a share of the days' residual | merges of a top-100 | 90,000 entries per step | at most 2,000 of each day's late records |
| Confirm by the directory that the remaining tiers are cheaper than lookups | top-1,000 under an `OR`, 9 hours | 1,306 ms, 422 MB | 302 ms, 54 MB |
| A key with a small sum has few large records: `count <= sum / minimum size` | mode with `status = 503` and a size bound | 745 ms, 351 MB | 79 ms |
| Rank the day after a window from its outlying rows once its tiers cost more | top-1,000 clients, 16 hours | 3,694 ms, 625 MB | 2,122 ms, 277 MB |
| Stream a tier's runs; find candidates by a pass over the stored hashes | top-3 for every customer, without its first round and subtraction | 3,023 ms | 2,546 ms |
| Keep the leaders' totals for the verification | the same, MB per whole day | 63 | 52 |
| Translate ranges of codes without a copy (with faster directories) | infix, per whole day | 33 ms | 22 ms |
| Tiers a factor of 2 apart in small extents, and the preview of the last tier | top-1,000 of 31 thin days, per worker | 5.7 s | 0.55 s |

### Other layouts

- **Thin days** (3 workers, 35 days of 286,000 records, 512 MiB). The k-th key has about six records a day, so a last tier of up to three had to be read whole, which exceeded the memory. The query then paid for
  that attempt and for the segments. Now the month mix has a p99 of 0.35 s. A top-1,000 still takes about twice the CPU time that was measured with the key lists of summaries, in another run.
- **Rounds.** On that cluster, of 22 classes, 15 take as many rounds for 31 days as for one, 3 take fewer, and 4 take one or two more. On 8 workers of different regions with 32 days each, the month mix took at most 3 rounds for the long windows, and 10 for the short ones.
- **Four extents a day** on each of two workers, of different regions, against one extent with as many records (6 million): 1.3 to 3.5 times the CPU time for a 2-day window, because each extent has its own cut hours and residual.
  A top-1,000 of clients took 7 times as long. That was before the change to the tiers of small extents.

## What misses its goal

| Miss | Profile | Roofline, and what would reach it |
|---|---|---|
| Windows of up to a day: p90 250 ms against 150 | Each cut hour opens one or two segments of 4 million rows in key order. Shared keys have rows in every page, so the time column is read whole, and the sizes are decoded: 60 to 150 ms for each segment. | About 15 MB for each. Only rows that are partitioned by time avoid that; the cells of the same window take 10 to 40 ms. |
| Clients under a selective filter: 0.26 s per day | They are flat within a customer, and every key needs its hash. 70,000 scattered keys touch nearly all pages of the hashes and of the dictionary. | 140 MB per day. A hash in each cell would cost 5 bytes per record. |
| A rare pattern by bytes, or an `OR` with a size: about 0.1 s per day | Their leaders are in the sixth tier, which has only the cells with hours: 4 million in the pages that the filter leaves. | Totals per key for that tier |
| Leaders of every customer | No hot spot. A small customer's third key has 25 records a day, so the tiers down to 4 records are read. Verifying passes over 3.5 million stored hashes. | The 16 leaders of each cluster as a projection would be 72,000 cells a day. |

The second and the third row are about one in a hundred queries of the month mix, so its p99 over 31 days is probably 2 to 3 s, and not 1 s.

## Wrong guesses

- That subtracting 50,000 rows costs 15 to 50 ms. It took 100 ms per day, nearly all to decode the batch of every row of the segment.
- That whole days would dominate a month. For most rankings, the two cut hours cost as much as all of them.
- That the share of cells scanned in one tier predicts the next. Only the heavy tiers are sorted by hour.
- That tier thresholds which suit 10^8 records suit every extent.

## Interactions

| With | What happens | Tested |
|---|---|---|
| A retry, a hedge, a request that is an hour late | A round is a pure function of its ranges. A failed call leaves a day at its previous tier. | simulation |
| A retraction, a pin, an old snapshot | The file's batches are compared with the task's, in both directions. | differential test |
| The expiry cutoff | It is a condition on the time. | as windows |
| A late record | It is in the slot of its own time, and in the outlying rows. | differential test |
| `ADD COLUMN` | A column that the file lacks is NULL. One with another type makes the file unused. | the first, differential test |
| A drop and a reused name, a restore | Files are found by the extent's ID and token. | store |
| A repair, a crash, a full disk | The extent has no file, or a complete one. A damaged page sends the search to the segments. | differential test, with flipped bits |
| The memory budget | Tables and kept totals are reserved. If they do not fit, the segments answer. | flat keys in 12 MiB |
