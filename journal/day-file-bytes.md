# Where the bytes of a sealed day go

## Problem

A sealed day of `wide` takes 96 bytes per record against a goal of 58, and one of `month` 58, against 50 and 32 in segments. The hope was for projections that cost much and save little.

## Measurement

Bytes per record, from `shardstat inspect` and the sections of the slim segments. A thinner day aggregates less, so this `wide` is larger than one of full density.

| | `month`, 10^8 records | `wide`, 1.2 x 10^7 |
|---|--:|--:|
| Slim segments | 23.3 | 35.5 |
| Of those: the client's texts; its hash index | 3.7; 2.1 | 3.7; 2.1 |
| The URL's stored hashes; its hash index | 2.6; 1.5 | 0; 2.3 |
| The request ID | | 9.4 |
| Dictionary of the URL; of the client | 4.4; 1.0 | 13.6; 2.9 |
| Totals | 0.7 | 4.6 |
| Family of the URL | 4.9 | 10.8 |
| Family of the size | 2.7 | 5.9 |
| Family of the latency | 5.3 | 8.8 |
| Family of the client | 14.4 | 19.0 |
| Of that: the hash in each key cell | 4.9 | 5.0 |
| **All** | **56.7** | **101.1** |

## Why no projection was dropped

- **The goal is out of reach of any choice of projections that keeps rankings and percentiles.** In `wide`, the rows and the URLs take 49 bytes, and the totals and the first two families 21 more.
- **A rule on rows does not separate them.** The large projections have 95 to 100% of the rows in `wide`, and the client's has 100% in `month` too. They gain by their order, not by aggregation, and the month mix needs them.
- **A rule on bytes removes little.** The optional ones already have at most a quarter of the rows. The largest in `wide` takes 1.0 byte, and replaces columns of 4 to 9.

Three redundancies remain, and each would slow the rankings of clients, which are the slowest of the month mix: the hash in the client's key cells (4.9), its texts in the slim segments (3.1 after a map), and its hash index there (2.1). None was tried.

## A size as the key

A `bigint` counts as an identifier unless nine in ten values lie in the lowest 16th of its range. Uniform sizes fail that, as do log-normal ones with a sigma under about 1.1, such as those of video segments. With few URLs, the size became the key, and the day file had no sums.
No shape of a distribution tells those from dense IDs. So the only such number of a table that also has names is now its size. The cost: a table with URLs, a numeric user ID and no size needs `projected_columns` to rank its users from a day file.
