# Top-k within a worker: bounds before rows

## Problem

A task merged its segments exactly in every round. Any filter meant counting all selected rows, and a top-k by `sum` summed every key.
The goal for the production mix is about 50 ms of CPU per query at 10^8 records per worker, and 3 times the faster peer for each ranking of `wide`.

All times were taken on a shared 32-core machine whose load average was between 20 and 210. Repeats differ by up to 2 times, so only large differences mean anything.
They are the best of 2 to 12 warm runs through a running cluster.

## Design

- `topk.Source` returns upper bounds instead of exact totals wherever the protocol only prunes. Segments merge like tasks, by thresholds that add up to a residual.
- A directory by positive sum, beside the one by count, gives each segment its list without reading a row.
- Under a filter, keys are visited by descending stored total, and the filter is evaluated only on the blocks of their runs, each block once.
- Large tasks use whole hashes, and first lists of 5k keys. A whole hash is found among the frequent values, while a prefix needs the hash index. Lists of that length prove a Zipf top-1,000 in two rounds.

## Steps, each by itself

`wide` has 5 x 10^7 records and 4 threads here.

| Change | Query | Before | After |
|---|---|--:|--:|
| Huge pages for the table of counters | `wide`, top-10 `client_ip` by bytes | 564 ms | 457 ms |
| Verify the leaders before lowering a threshold on sums. The directory's residual was already low enough, but the estimate of the k-th sum was not high enough to show it. | the same | 457 ms | 42 ms |
| Sort the codes of a sparse selection. Cache misses in the counters were 70% of its profile. | `wide`, top-10 `client_ip` with status 404 | 38 ms | 18 ms |
| | `wide`, top-10 `url` with status >= 500 | 24 ms | 13 ms |
| Resolve ties at a sum of 0 from the dictionaries. Responses with status 304 have no bytes, so no bound pruned and every key was shuffled. | `cdn`, 10^8 records, 1 thread, top-100 by bytes with status 304 | 16.7 s | 0.41 s |
| Keep a round's lookups for the next | `analyst`, 48 workers, CPU of top-100 by bytes | 252 ms | 163 ms |

## Results

`wide`, 10^8 records, 4 threads, 8 GiB, at a load average of 20. The flat keys are in [flat-keys.md](flat-keys.md).

| Ranking | ms |
|---|--:|
| Modes, and top-10 or top-100 without a filter, by count or by bytes of `url` | 2 to 10 |
| With status 200, three countries, a size, `%.mp4`, 5 minutes or one customer | 3 to 14 |
| `url` with `MISS` or status >= 500, and `client_ip` with status 404 | 20 to 30 |
| Top-1,000 of `url` and of `client_ip` | 23, 36 |
| Top-10 `client_ip` by bytes | 39 |
| Top-100 `url` by bytes with `MISS` | 260 |

120 rankings of the production mix on `cdn`, with the windows of 1,000 workers, on one worker with 5 x 10^7 records and one thread:
p50 9 ms, p90 52 ms, slowest 102 ms. At 10^8 records, before the last three changes and without a copy of the late rows' keys, they were 39, 145 and 568 ms.

## Misses

[filtered-rankings.md](filtered-rankings.md) continues from these.

**The tail is 2 to 4 times the 50 ms that we aimed at, and the last class below far more.** Otherwise the profile is flat: decoding texts at random, testing the filter, and counting take about a fifth each.

| Class | Cause | Tried |
|---|---|---|
| Top-1,000 | Verification compares 1,300 texts in every segment, about 1.5 us each. | They are read per segment, in order and with prefetching. Comparing longer hashes instead would break the rule that answers come from full keys. |
| A filter that keeps 3 to 10% of the rows | The directory ends above the filtered k-th total, so all selected rows are counted. | A table of counters and sorting, of which the faster is chosen. A longer directory would cost more than the scan, because paths that customers share have thousands of runs. |
| By bytes with a status that excludes the large objects | The heaviest keys by sum all fail the filter. | Accepting any residual below the k-th sum avoids the scan for some. Otherwise every selected row is summed. |
| By bytes with a pattern that excludes them, such as `%/css/%`: 0.4 to 0.5 s for 3 x 10^7 selected rows | The proof must show that no larger object matches, and a fifth of all keys are larger. Decoding and testing their texts is 60% of the profile, and summing 30%. | Testing neighboring keys singly instead of by groups, with a cutoff at a quarter of the k-th sum, gained 20% for a top-10 and lost 20% for a top-100, and was removed. Skipping the blocks that the trigram filters exclude gained about 15%. |

**Small segments in time order cost more CPU than in release 0.1.0,** which stored each key's hash and gave frequent keys dense codes.
On `analyst`, 48 workers of 10^6 records, with all processes' CPU per query:

| Query | 0.1.0 | Now |
|---|--:|--:|
| Mode | 26 ms | 35 ms |
| Top-100 | 51 ms | 68 ms |
| Top-100, 12 hours | 83 ms | 163 ms |
| Top-100, one customer | 67 ms | 130 ms |
| Top-1,000 | 148 ms | 274 ms |
| Top-100 by bytes | 1,119 ms | 128 ms |

The time goes to scanning the key column for the visited keys, and to hashing texts. A Bloom filter in registers and a scalar test replaced the gathers of that scan, which gained about a tenth, and lookups are kept between rounds.

A top-1,000 is the worst case: with so few records per worker, its threshold is 0 or 1, and every selected key is hashed. CPU per query over 20 windows and filters, on 32 workers of 500,000 records:

| Design | CPU |
|---|--:|
| Release 0.1.0 | 132 ms |
| Hashing the texts | about 320 ms |
| The hash of each code stored, in segments of under 2^21 rows in time order, for 3 bytes per record | 273 ms |
| The same, with pooled lists of buckets, whose growth was 8% of the profile | 233 ms |
| The same, keeping the list of a threshold's sample for the next round (another run, in which release 0.1.0 took 125 ms) | 203 ms, from 210 |

## Wrong guesses

- That a lazy filter would read little. With shared paths, the heavy keys' runs touch most blocks of a segment.
- That a window leaves most segments either whole or empty. With 1% of late records it cuts every one, so subtracting the late rows from the directory matters more than any kernel.

## Pages touched

On separate machines with 3 GiB per worker, the page cache thrashed, and a top-1,000 took seconds. Warm CPU time had hidden the cause: the heavy keys are spread over nearly every
page of a dictionary, and the dictionaries of URLs are more than half of the data. Each segment now has a copy of the texts of its frequent and heavy keys, for about 0.2 bytes per record.

Bytes read by the first query after a start, on `cdn` with 5 x 10^7 records in 13 segments:

| Query | Before | With the copy |
|---|--:|--:|
| Top-1,000, 4 hours | 112 MB | 42 MB |
| Top-1,000, 20 hours | 194 MB | 39 MB |
| Top-100 with `%/css/%`, 16 hours | 241 MB | 74 MB |
| Top-100 by bytes, 16 hours | 99 MB | 85 MB |
| Mode, 2 hours | 28 MB | 26 MB |

Most of the rest is probably the time columns of the two segments that the window cuts. The same change lets parts with few rows list only keys that occur more than once.

Among many workers, about a third of the candidates are absent from a given segment, and with 2 fingerprint bits a quarter of those lookups read a page of texts in vain.
The key column now has up to 5 bits if at most half of its rows are distinct, and a part with few matching rows skips the codes that none of them uses. These two were not measured by themselves.
