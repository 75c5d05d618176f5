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

Modes per group, top-k and top-k per partition are one search: no unclaimed key may rank before the last claimed one of its partition. The first pass totals
4,096 to 131,072 buckets, by k. The second lists the keys of the buckets that reach the last leader's total.

The tests alter each right answer in up to six ways (a cell, a missing or repeated row, a row too many, the runner-up, another snapshot), and require that every altered answer is refused.

## From minutes per query to two passes

The first design split suspect buckets in further passes, and returned all totals and listed keys to the client. It took about 25 s plus 0.25 s per query for its first pass on
a shard of 10^8 records and one core, and 400 queries took 5 minutes. At 1,000 shards it also had two limits, which we estimated and did not run:

- A top-1,000 needs about 10^5 buckets. For 100 such queries, 250 checkers would send the client over 10 GB.
- No number of buckets proves that 10^8 tied keys are distinct, or that none of 10^9 near-uniform keys has a higher count. Those keys must meet somewhere.

| Change | Why |
|---|---|
| Each tally and each listed key has an owner among the checkers | The client receives each sum once. Listing is then cheap enough to replace all splitting. |
| The table of listed keys discards its last hash slice when it is full, and a further pass lists the rest | Memory is bounded without an estimate of the number of keys, which would have to trust the generator. |
| Rankings with the same conditions take differences of running totals | A record is counted once per distinct filter, instead of once per window that contains it. |
| Equality conditions on one column share one look-up per record | 700 of 2,000 queries select a customer. |
| The checkers that answer share the chunks, regardless of shards | A dead checker costs the others 0.4% more, instead of doubling one machine's time. |

CPU seconds for 2,000 queries of the production mix and 4 grouped ones on 10^8 `cdn` records, on 4 cores of a machine that other work kept at a load of 30 to 40. One run each.

| Version | Counting | Listing | Total |
|---|--:|--:|--:|
| Chunks of 8,192 rows, which fit the second-level cache | about 200 | two passes, about 80 for the first | 314 |
| Chunks of 65,536 rows, arrays instead of hash tables for small codes, and a key table of twice the size | about 105 | about 43 | 147 |

The wrong guess was that the records should stay in the cache. They are read in order; it is each query's own tables that miss, once per chunk. The checker's peak was 2.4 GiB, because one shard's flat
selections cover the whole day. Of the counting pass, about half is the four grouped queries and the late rows, 19% the running totals, 12% percentiles and 5% the generator.
A loop per step of the generator did not change its 50 to 60 ns per record. A batch for the load takes 550 ns per record, of which S2 compression is 200.

## Machines of different speeds

On 8 four-core machines whose speeds differed by a factor of 2, 1,059 answers on 32 shards of 10^8 records took 275 s to count, and several listing passes of 78 s each.
Chunks were dealt evenly, so the slowest machine set the time, and the key table had a fixed size of 5 x 10^7 keys.

Now a checker claims the next 32 chunks from a counter on the first checker. The units ascend in time, so running totals work as before. A checker's tallies exist only in its
memory, so its failure still repeats the pass; sending them per unit would cost 71 MB each time. The client requires that the hashes of all processed chunks add up to those of the plan.
The key table takes two thirds of `--memory`.

The small cluster was the harder case for the table: a flat selection has up to 10^8 records whatever the number of shards, and 8 checkers shared them.
For 2,208 answers on 1,000 shards and 250 checkers:

| Quantity | Value | Source |
|---|--:|---|
| Keys of 66 flat selections | 2.7 x 10^9 | computed from the mix |
| Keys of all other answers | 4.5 x 10^9 | 735,000 on 1.6 x 10^7 records, scaled linearly |
| Listed keys per checker; capacity at 12 GiB | 2.9 x 10^7; 2 x 10^8 | computed |
| Message that opens a pass, per checker | 2.3 MB | measured |
| Planning 1.53 million chunks, per checker | 4 CPU s | measured |
| Counting 10^8 records | 109 CPU s | measured on every 1,000th unit |
| Tallies that a checker sends; the most to one owner | 71 MB; 3.3 MB | measured on the same units |

These were measured on a shared machine. 250 checker processes have run together only on that machine, with 60 answers.

## Near-uniform keys

Every bucket of a near-uniform mode is a suspect, and each repetition of `mode:window` has its own window. On 2 shards of 10^8 records with 10^9 keys, one mode and three windows list about
4.7 x 10^8 keys, which is ten or more passes of the old table. At 1,000 shards the keys would fit, but every record would cross the network: 10 GB per checker for these four queries.

The code of a narrow table's key is a bijection of its ID, so such a search now counts in an array with a byte per ID and a map of carries. The checkers add their arrays once, compressed.
An ID beyond the array goes to the key table, so the check still assumes nothing about the distribution. The four queries on 2 shards take one listing pass, and 10 s in all on 8 shared cores.
A first version took 15 s: each fresh page was read before it was written, and so faulted twice (39 s of system time instead of 4).

## What went wrong

The snapshot of a query during ingest is found by looking for one record of each batch in flight. That was the batch's first record, which is unique in the
narrow tables because their times have microseconds. The request logs have milliseconds, and 1,200 records per millisecond, so the first record often equals one of
another shard. The marker is now the batch's least popular URL.

The first version took 6.3 µs per record for 1,000 queries of the production mix, or ten minutes per pass on a full-size shard (one core of a loaded machine).
Late records made every chunk overlap every window, and each matching row went through the general code for groups. Keeping a chunk's late rows apart, and
tight loops for single aggregates and plain rankings, gave 1.8 µs together; they were not timed apart.

A key's slice depends on the index of its request. The first listing loop dropped refuted answers between passes, which moved the other answers' keys into slices that were
already done. A test with altered answers and a tiny table accepted one of them.
