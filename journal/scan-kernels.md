# Scans: kernels and merging across segments

## Problem

1,000 workers share 32 cores in the test bed, so 1 ms of CPU per task adds 31 ms to a query. The first correct version
took up to 9 ms per task. All figures are for 10^6 cache-cold records in one large and three small segments, on a
machine that was running other work. They are single runs unless a range is given; runs differed by up to a factor of 2.

## Roofline

A 12-hour window makes a mode read 500,000 codes of 19 bits, which is 1.2 MB, or about 120 µs at an assumed 10 GB/s for
one core. About half of them increment a counter, at about 0.5 ns each: 125 µs more. The measured total is 294 µs (279
to 349). A full scan of near-uniform keys reads 8 MB of digests, about 0.8 ms, and writes 24 bytes per key; it takes 2.8 ms.

## Kernels

| ns per value, in cache | Portable | AVX-512 |
|---|---|---|
| Range test | 2.9 | 0.07 |
| Range test and compaction | 3.2 | 0.15 |
| Set test | 2.6 | 0.60 |

By themselves they took a 12-hour mode from 1,791 to 488 µs and a 12-hour median from 1,859 to 207 µs (medians of three).
The set test is limited by the gather instruction, and is the largest cost of a URL prefix filter. For AVX2 and the later changes, see scan-tail-latency.md.

## Merging segments

A task's totals are never materialized. Each segment reports the keys above its share of half the requested weight, and only
keys whose bound can reach that weight are looked up in the others. The steps, for top-100 on URL keys:

| Step | Unfiltered | 12 hours | One customer |
|---|---|---|---|
| Shares proportional to segment size | 4,529 µs | 5,884 µs | 1,529 µs |
| Shares proportional to its square root | not measured | 4,721 | 1,437 |
| Bounds per hash without comparing texts, with four smaller changes | 1,393 | 2,227 | 1,100 |
| No second lookup in a segment that reported the hash, with fewer interpolation steps in small tiers | 744 | 1,477 | 546 |

- Proportional shares were a wrong guess. They give a small segment a threshold of 1, so it reports all of its keys. With
  square roots, the unfiltered mode went from 310 to 108 µs.
- Comparing front-coded texts across segments was 45% of the profile, although most rounds send only hashes. `ScanBounds`
  skips it. The four smaller changes were not measured apart: shares rounded to the nearest integer, a 64-wide search of byte
  counters, a branch-free last step of the interpolation search, and loading a text's cache lines ahead of decoding it.
- Lookups were then 62% of the profile. Skipping the repeated ones is exact only if no other value in the segment has the
  same hash, so the format lists those hashes.

## Full scans

| Version | ms for 965,000 keys |
|---|---|
| Radix sort of all segments' totals | 18.4 |
| Sort only what lies outside the longest sorted run, and write totals in place | 10.6 (9.3 to 11.3) |
| Copy the largest tier straight from the segment to the output | 3.0 (2.7 to 3.7) |

With three large segments the last step gains nothing: 19.0 ms (18.6 to 20.4) before, and 21.5 (18.6 to 24.5) after. A
branch-free merge of several runs is the next thing to try.

## Sums per key

Top-100 by sum over 10^8 records first took about 10 s. Its tables exceed the memory budget, and the hash space was cut into
groups as if every key could reach the threshold, so the rows were scanned again for each group. Bounding the number of such
keys by the column's sum, and remembering each tier's largest total, brought it to 1.5 to 2.2 s. It remains the slowest query,
because each round that needs the second tier scans again. Stored sums for the first tier, or a cached list of each tier's
largest totals, were not tried.
