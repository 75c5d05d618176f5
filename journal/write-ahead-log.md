# Batch encoding and log writes

## Problem

Every batch crosses a 100 Mbit/s link and is fsynced twice before its acknowledgement. At 1,000 batches/s, one machine
with 1,000 workers makes 2,000 fsyncs a second.

## Encoding

4,000 rows of a timestamp, a Zipf key, a log-normal size and a Zipf customer; the best of 300 runs:

| Encoding | Bytes per row | Encoding time, ns per row |
|---|---|---|
| 8 bytes per value | 32 | 2.5 |
| the same with S2 | 16.5 | 38 |
| the same with zstd, fastest level | 9.5 | 123 |
| varints of differences | 9.8 | 7.7 |
| **frames of 256 with a base and a bit width** | 8.7 | 11.2, with the checksum |

The link takes 80 ns per byte, so the smallest wins. Frames decode in 5.7 ns per row. Text uses S2, whose block format
needs no long-lived encoder state in each of 1,000 processes; zstd was not measured on text.

## Syncing

I expected a growing file to be too slow on this disk, because each fsync must also write the new length. With 2,000
files on ext4, each appended to once a second, p50 / p99 in ms, one run each:

| | 12 KB | 44 KB |
|---|---|---|
| **append, fsync** | 0.7 / 10.4 | 0.7 / 1.8 |
| append, fdatasync | 1.5 / 7.2 | 0.7 / 1.8 |
| fallocate first, fdatasync | 0.8 / 6.8 | 0.6 / 8.5 |
| write zeros first, fdatasync | 0.5 / 3.8 | 0.4 / 4.1 |

The guess was wrong: the differences are within the noise, and small beside a budget of 100 ms. The log is a plain
append and fsync, with one file per extent, so deleting an extent is deleting its files.

## Acknowledgements during failures

| Failure | Detected by | Result | Longest acknowledgement |
|---|---|---|---|
| Replica crashes or restarts | the failed call | new extent | 0.07 s |
| Replica is paused or cut off | a ping every 250 ms while an append is pending, with a timeout of 1.4 s, or more if the append is old or other pings are slow | new extent | 1.9 s |
| Replica's disk is full, or fsync fails | the reply | new extent; the worker gets no new copy for 15 s | 0.05 s, simulated |
| Replica's disk hangs | its lag behind the other replica | new extent | 1.3 s; twice that if it is slow before it hangs |
| Both disks hang | 30 s plus 2 µs per byte in flight | new extent | |
| Writer's own disk is full, or fsync fails | the append | `disk_unavailable`; a retry is stored on two other workers if there are any | |
| Catalog leader is killed or paused | the catalog client | the commit is sent again | 0.9 s |
| No commit result in 20 s | the timeout | `catalog_unavailable`; the batch may be stored, and a retry with the same identity is safe | |

A replica may lag by 1.25 s, plus 4 times the other one's latency, plus 2 µs per byte in flight. Once it has the bytes, its write may take 1.25 s plus 4 times the other disk's.

The times that are not marked are from one run each with 8 workers and 160 batches/s. A group tries at most
6 extents. A long transfer causes no failover as long as the replica answers pings and the link carries 4 Mbit/s.
