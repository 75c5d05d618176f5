# The commit path of the catalog

Snapshots and receipts have since been exempted from the pacing, and batches are [pipelined](raft-pipeline.md).

## Problem

Every batch and every query passes through the Raft log. The leader's link is 10 Mbit/s, and 1,000 commits a second
may use a quarter of it, 312 KB/s, together with the replies to workers and their heartbeats.

## Pacing rounds

A round costs the leader four calls with three members (an append and a commit notice per follower), whatever it carries.
On a fast disk, group commit alone groups almost nothing. `BenchmarkCommit`, 1,000 commands of 64 bytes a second spread
over three members, real files, run alternately three times each:

| Rounds | Leader's bytes per command | Leader's messages per command | p50 | p99 |
|---|---|---|---|---|
| unlimited | 310, 309, 308 | 7.3 | 0.63, 0.63, 0.71 ms | 2.3, 3.7, 2.6 ms |
| **250 a second, bursts of 50** | 194, 194, 194 | 2.1 | 5.5, 5.4, 5.5 ms | 9.7, 8.7, 9.3 ms |

Unlimited rounds use the whole budget before any reply to a worker, and TCP/IP headers add about 50 bytes to each message.
Of the 194 bytes, 128 are the two copies of the command. Pacing costs 5 ms under sustained load and nothing when idle.
A single client that waits for each reply is limited to 250 commits a second after its first 50.

## At most once, without a table of results

Raft's own forwarding loses and duplicates proposals without notice. Each member instead has one batch in flight, bound to a term.
That term's leader drops repeats, and an applied entry of a later term proves that the batch is lost. The proposer reads
its result from its own apply, so results are never encoded.

The simulation found one bug here. A batch was sent again only if the failed call was to the *current* leader. A follower that
had meanwhile started a pre-vote knew no leader, and its proposals then waited for the next term.

## Disk

The log is a file of its own with one fsync per round; bbolt needs two per transaction. The state is applied to an
overlay in memory and checkpointed in the background. Raft runs with asynchronous storage writes, so an fsync of 2 s
causes no election (a test). That also let a leader with a hung disk stay leader while it answered no worker, so it now resigns
when its disk stays behind the committed entries (see history-checker.md). The election timeout is 0.7 to 1.4 s: in 2,001 simulated crashes of the leader, the next commit came
after 0.90 s (p50), 1.31 s (p99) and at most 1.36 s.

## Verifying bbolt

bbolt has checksums only on its meta pages, and a missing idempotency key would count a batch twice. Each pair has a checksum, and
their sum is stored. A test flips bits and truncates the file; each version below failed it in a new way.

1. Pair checksums, with the free list rebuilt at the start. A flipped overflow count passed, and the rebuild then panicked.
2. A stored free list with `Tx.Check`. That runs in its own goroutine, where formatting a key with a corrupt length was a fatal fault.
   A truncated file also passed once, and faulted on a later read.
3. A file size check, a bounded walk of the pages first, a key formatter that reads no key, and a mapping large enough that any corrupt offset faults. This passed 30,000 damaged files.

The verification reads every pair: 380 to 470 ns each when cached (`BenchmarkOpen`, three runs on a loaded machine).
So a coordinator's restart time grows with its keys and undo records, not only with extents. A week at 1,000 batches a second is
over 10^9 pairs, or an extrapolated 8 minutes. Not tried: include the next key in each checksum, so that a
lookup can verify an absence locally and the full scan can move to the background. [Range digests](state-verification.md) have since moved it there.

## Latency and failover

`go test ./internal/catalog/consensus -run '^$' -bench Commit -benchtime 4000x`: three members in one process with real files,
on a shared 32-core AMD EPYC machine; 1,000 commands of 64 bytes a second; three runs.

| Latency p50 | Latency p99 | Sent by the leader, without TCP/IP headers |
|---|---|---|
| 5.4 to 5.5 ms | 8.7 to 9.7 ms | 194 KB/s, 16% of a 10 Mbit/s link |

After a crash of the leader, the next commit comes after 0.90 s (p50), 1.31 s (p99) and at most 1.36 s of virtual time in 2,001 runs
(`go test ./internal/catalog/consensus -run Failover -v -schedules 2000`).
