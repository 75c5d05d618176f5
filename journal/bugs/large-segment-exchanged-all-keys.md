# With little memory, a ranking of two keys sent every key

- **Found by:** a model tester.
- **How it showed:** On three workers with `--memory 256MiB`, a Zipfian top 10 of two keys by a sum sent 11.2 MB, or 3.6% of the raw size. With 2GiB it sent 4 KB.
- **Cause:** The search partitions a whole segment, at up to 80 bytes per row, and merges size segments by another limit. It failed with `too_large`, and the keyed exchange took over.
- **Fix:** A segment whose partition would exceed the limit on concurrent visits is divided into chunks of blocks. Each is a part of its own, whose partition can be kept between rounds.
  That holds because the chunks are disjoint, and bounds and totals of disjoint records add up. Percentiles, at 12 bytes per row or a stream, are not divided.
- **Test:** `TestTwoKeyRankingOfALargeSegmentSendsUnderOnePercent`. `TestChunksOfASegmentHaveEachSelectedRowOnce` compares the chunks with the whole segment, and the check of plans reduces the limit.
- **Cost:** Each chunk lists its own leaders: 2,231 bytes instead of 559 in the test's first round. If memory does not keep the selection, each chunk evaluates the filter again.
