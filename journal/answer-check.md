# Checking answers on 10^11 records

## Problem

The [first reference](benchmark-reference.md) computed each answer on one machine, with a counter per key ID. It knew four columns and five kinds of
query. A production day has 10^11 records and over 10^10 distinct URLs, so neither its time nor its counters fit one machine, and the grouped queries
of the `wide` dataset had no reference at all.

## Options

Only the last was built. The others were rejected on estimates.

| Option | Why not |
|---|---|
| The old reference on each machine, with merged counters | 4 x 10^8 repeated keys per query and machine would cross the network. |
| Compare with DuckDB | It needs the records on one machine. It remains the second opinion in `bench/peers.sh`, where its answers pass the same check. |
| Use the generator's knowledge that one-hit URLs occur once | It saves listing tied keys, but the check would then trust a property of the generator instead of counting. |
| **Check the claimed answer** | A claim says which few keys and values need exact counts. Everything else needs only an upper bound, which hash buckets give. |

## Design

A text column maps its values to integer codes and back: a URL shows its code as 15 digits, through a Feistel network. The checker therefore parses the
claimed keys once, and handles no text per record. A pattern is a test on the code's bits. The test's naive twin matches the same patterns against CSV text, so a
wrong bit test fails there.

Modes per group, top-k and top-k per partition are one search: no unclaimed key may rank before the last claimed one of its partition. The first pass uses 4,096
buckets. Each later pass splits the buckets that reach that total into parts of a quarter of it, and lists a bucket's keys once it has few others, or once its keys are flat.

For 303 queries of the production mix on 2 x 10^6 records, the passes had 303, 102 and 7 queries. The tests alter each right answer in up to six ways (a cell, a
missing or repeated row, a row too many, the runner-up, another snapshot), and require that every altered answer is refused.

## What went wrong

The snapshot of a query during ingest is found by looking for one record of each batch in flight. That was the batch's first record, which is unique in the
narrow tables because their times have microseconds. The request logs have milliseconds, and 1,200 records per millisecond, so the first record often equals one of
another shard. The marker is now the batch's least popular URL.

The first version took 6.3 µs per record for 1,000 queries of the production mix, or ten minutes per pass on a full-size shard (one core of a loaded machine).
Late records made every chunk overlap every window, and each matching row went through the general code for groups. Keeping a chunk's late rows apart, and
tight loops for single aggregates and plain rankings, gave 1.8 µs together; they were not timed apart.
