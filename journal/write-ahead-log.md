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
