# A catalog that does not grow with commits

Release 0.1.0 stored an undo record per commit, and a record per batch of a load: 355 to 467 bytes a commit, which reaches
its limit of 256 GiB in about 8 days at 1,000 commits a second. The goal is 10 GB for 60 days (5.2 x 10^9 commits) and 300 snapshots an
hour, which is 1.93 bytes a commit, plus 48 bytes per remembered key. All times below are from a shared, loaded 32-core machine.

## What must be kept

- A snapshot needs each extent's totals before the first commit after it: one commit in twelve.
- A retraction needs the record count and the raw bytes of any batch, and the batches of a load.

| Option for batch sizes | Bytes per commit | Why not |
|---|---|---|
| Ask the workers at the retraction | about 0.7 (estimated) | A retraction would fail while the extent's copies are down, and every segment would need raw bytes per batch. |
| Exact sizes for the whole retention | 3.06 (measured before any chunk is old) | 16 GB. The raw bytes of a batch have about 12 bits of entropy even given its record count. |
| Prorate raw bytes as soon as a chunk is full | not run | It was the first version. The history checker requires exact `raw_bytes` right after a retraction, and so would a user who checks one. |
| **Exact for three days, then prorated within 512 batches** | **1.78** | Chosen. Record counts and the totals of snapshots are always exact. |

The chosen option stores columns of residuals from one slope, Rice-coded, in chunks of 512 batches. Spans per load were the
first plan for loads. Two followed files that share an extent alternate batch by batch, so each span would hold one batch. The load is a column of the
chunk instead, which takes no bits if the chunk has one load, and a load lists only its extents.

## Measured

`TestGrowthBecomesSteady` applies real commits, snapshots, sweeps and expiries to a real store. The history is per extent, so it runs
fewer writers at the production rate of each, and skips the revisions that the others would use.

| Run | Commits | History per retained commit, steady | At 1,000 writers |
|---|---|---|---|
| Loads, 4 writers, 66 days, retention 60, record counts 1,157 ± 3% | 22.8 million | 1.78 bytes | 9.2 GB |
| The same, ± 15% | 22.8 million | 2.09 bytes | 10.8 GB, a miss |

Receipts are not in these runs. At one per snapshot and 1.5 KB each they would add 0.65 GB in 60 days, before compression.
The record counts are the floor: 7 bits at ± 3% and 9.4 bits at ± 15%. Only keeping them at the workers would remove it.

Keys: 2 writers, 14 days, 1.21 million remembered keys and 4% more that await the sweep.

| Variant | Whole store, including the output of running compactions |
|---|---|
| Varints, time in microseconds, Snappy | 102 to 138 MB |
| The same with zstd | 73 to 109 MB |
| Time in minutes, a first level of 4 MiB, Snappy | 114 to 117 MB |
| The same with zstd in the last level (chosen) | 73 to 106 MB |

These numbers mislead: at this size one compaction rewrites half of the store, and its output counts twice while it runs. The live tables of the chosen variant
have 55 to 56 MB, of which 5 MB are history and snapshots: 42 bytes per remembered key. zstd raises the time to apply 1,000 keyed commits from 36 to 53 ms, which equals 0.1.0 (53 ms).

A larger run (8 writers, 9 days, 4.84 million remembered keys) ended its two steady days with directories of 230 and 265 MB, measured after a restart: 45 and 52 bytes
per key, on either side of the goal. The small run gave 51 to 61 in the same way. No run had the 6 x 10^8 keys of production.

Scoping every digest to its explicit shard was wrong: the history checker repeated a batch without its shard, and it was counted twice. The first batch with
some content is now remembered without its shard, as in 0.1.0, and only a request that names another shard is new.

The manifest of an old snapshot with 1,000 open extents took 5.8 ms in 0.1.0, 16 ms with a new Pebble iterator per extent, and 6.0 ms with one reused iterator.

## Migration

Each member converts its own checkpoint, and these are at different log indexes. A migration as a command in the log would have one index, but it would
hold gigabytes in memory and keep the old commit code alive. So a version 1 command keeps its old effect instead, and no result may depend on how far a member's sweep has got.
That ruled out remembering the key of a retracted batch beyond 7 days: one member would have swept it and another not.
`testdata/version1.cbor.zst` has commands, outcomes, checkpoints and manifests recorded on 0.1.0, and each checkpoint must lead to the same ones.

## Speed of the state machine

On a 32-core AMD EPYC machine that is shared with other jobs. A manifest is rebuilt only if its table changed.

| `go test -bench . ./internal/catalog/state` | 1,000 extents | 60,000 extents |
|---|---|---|
| Encode and apply a commit with a key | 11 µs | 8 µs |
| A commit, a snapshot and its manifest | 15 µs | 244 µs |
| One pass of the repair and retention planners | 16 µs | 3.1 ms |
| Restore at start, with 1,000 workers | 5 ms, 1.7 MB | 240 ms, 31 MB |

With 60,000 extents in a store on disk (`-bench Production`), a start takes 0.3 s, the keyed commits of one second take 53 ms to apply, and the
manifest of an old snapshot takes 6 ms.

At 1,000 batches/s from 1,000 workers, the leader sends 1.1 Mbit/s in 2,500 messages/s on the simulated network, without
TCP/IP headers (`go test -v -run Background ./internal/catalog/service`). There, commits resume within 1.4 s of a
leader's crash or pause (`-run CommitsResume`).
