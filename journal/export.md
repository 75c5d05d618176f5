# Exporting results of any size

## Problem

In a dispute, the customer gets the records behind an invoice. They may be billions, some identical, and must add up to the invoice of the same
snapshot. No coordinator may carry them, and a worker's failure must not shorten the file.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Each worker streams its segments | Rejected: copies merge their segments independently, so a row position means nothing on the other copy. It needs a second protocol for coverage and retries. |
| Keyset pagination: the next n records after the last one | Rejected: pages cannot overlap in time, and a page can end among identical records. |
| Partition by a hash of the record | Rejected: every page scans everything, and there is no order. |
| One ordinary query for each range of a key (chosen) | Each page has the coverage check, the retries and the limits of any query. Time ranges skip extents. |

Percentiles of the key give the ranges. A value that fills a page is split by the next column, and records that are equal in all columns are
counted and repeated. The order is total, so the file has the same bytes whichever copies served it.

## Measurements

967,742 records of 24 columns, out of 10^7, on two workers with two threads each, on a shared machine under heavy load: 8.5 s for 309 MB of CSV and 9.0 s for Parquet.
DuckDB's `COPY` on four threads took 1.8 and 1.2 s. The records are encoded and compressed twice, from a scanning worker to the driver and from there to the
serving worker, which with the decoding is about half of the CPU time. A profile showed a third encoding: for a field tagged `omitempty`, the CBOR library
marshals the value once more only to test it for emptiness. That affected the result of every query. Without it, 865,594 records (272 MB) took 5.6 to 7.3 s
instead of 6.6 to 9.0 s.

On the table of `bench/questions`, 1,009,446 records (364 MB) take 4.6 to 5.2 s and 15 to 17 s of the workers' CPU time on four cores, against DuckDB's 1.3 s and 4.2 s. Encoding and
decoding rows, twice each, is 46% of the profile, compression included; the garbage collector 21%; reading the segments 12%; and formatting CSV 8%. Predicting the size of the encoder's buffer
gained about 6%, which is within the noise. Closing the gap needs pages that stay columnar from the scan to the file, which is not built.

## Second version

469,253 records (169 MB) of that table, two alternated runs of two exports each on a shared machine. DuckDB's `COPY` took 1.1 to 1.3 s, including its start.

| Pages are compressed with | Seconds |
|---|---|
| Deflate, as before | 2.4 to 2.8 |
| Snappy, with the changes below | 2.0 to 2.2 |
| LZ4, with the changes below (chosen) | 1.5 to 2.0 |

S2 took 1.7 s in separate runs, but its package is deprecated. Deflate stays for narrow rows and small results, which cross a coordinator's link. CSV is now formatted without an allocation per cell, and a page is copied twice less.
A first rule, S2 from 2 MiB on, gained nothing, because half of the pages were smaller. The two encodings and decodings are still half of the profile. Removing one needs the serving worker to drive its pages itself, which is not built.

An export reports to the leader every second, so `shardstat queries` lists it. Asking all workers instead would cost a message per worker for each listing, and one long call would not survive an election.
