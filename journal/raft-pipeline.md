# Shared snapshots and a pipelined commit path

## Problem

A query commits two entries, its snapshot and its receipt. Both waited in the sequencer's [limit of 250 rounds a second](raft-commit-path.md), and no two queries shared a snapshot.
With zones 80 ms apart, a query also spent 10 round trips outside its rounds, and a write took 6 or 7. Three stages each allowed one operation in flight: the sender of Raft messages, the proposer and the committer.

The lower bounds are one round trip for a commit on the leader and two on a follower. So a query needs 4, and a write 3: its second copy, the call to the leader and the commit.

## Design

- **Exemption.** A batch with a snapshot or a receipt starts its round at once, takes the waiting batches along, and uses no token. Removing the limit was rejected: it still protects the link from bursts of other commands.
- **Sharing.** The proposer merges the snapshot requests in its queue into one command, and encodes it only as it builds the batch. The entry is thus appended after every sharer has arrived, and follows all that was committed before.
  A query never joins a batch in flight: that entry may precede a write that was acknowledged before the query began. No lease or clock is involved, so a deposed or paused leader commits nothing and serves nothing.
  A queue in the service was rejected, because it would be a fourth stage with a wait of its own.
- **Pipelining.** A stage starts its next operation when the previous one has ended, or after 2 ms (10 ms in the committer), with at most 64 KiB in flight. Within a data center the stages group as before.
  Sending at once would undo that grouping: the committer's delay grows with the last round's groups, so rounds of one group would never grow.
- **At most once.** The leader still accepts only a proposer's increasing sequence numbers. If batch n is lost and n+1 accepted, a retransmission of n is dropped. The proposer sees n+1 applied without n, and proposes its commands again.
  A failed call marks only the batches that it carried; otherwise a congested link would get the whole window again at every tick.
- **Order.** The transport serves calls concurrently, and Raft rejects an early append, which costs a round trip. Envelopes now have a sequence number, and an early one waits up to 50 ms for its predecessor. Safety does not depend on that.

## Measurements

Each variant is the same commit with the later changes switched off by a build overlay. Variants ran alternately, three times, and every answer was checked.
The machine's 32 cores had a load average of 35 to 95 from other work, so only the figures that distance dominates are steady.

### Distant zones

`bench/targets.sh F6 -duration 5s`: 36 workers in three zones 80 ms apart, in one process. Figures are round trips; a query's exclude its rounds.

| 36 batches/s | Query p50 | Query p99 | Write p50 | Write p99 |
|---|---|---|---|---|
| Before | 10.1, 9.6, 11.3 | 15.2, 13.8, 17.3 | 6.5, 6.4, 7.6 | 10.0, 9.9, 10.1 |
| + exemption, sharing and the sender | 5.3, 5.5, 5.3 | 8.8, 8.8, 9.0 | 4.0, 3.9, 4.0 | 6.1, 5.4, 5.3 |
| + the proposer | 4.1, 4.1, 4.1 | 6.1, 6.1, 6.3 | 3.3, 3.2, 3.4 | 4.2, 4.1, 4.3 |
| + the committer | 4.2, 4.1, 4.1 | 6.2, 6.1, 6.1 | 3.06, 3.06, 3.06 | 3.3, 3.1, 3.2 |

At 3,492 batches/s the process needs four cores, and did not get them. So each variant also ran once in virtual time, where computation is free.

| 3,492 batches/s | Batches/s | Write p50 | Query p50 | In virtual time: write p50, p99; query p50 |
|---|---|---|---|---|
| Before | 2,114, 1,935, 1,885 | 20.6, 22.7, 23.0 | 10.8, 14.3, 13.4 | did not finish in 150 s |
| + exemption, sharing and the sender | 2,344, 2,503, 2,118 | 16.1, 16.1, 19.5 | 12.3, 9.9, 12.3 | 4.9, 9.0; 5.0 |
| + the proposer | 3,260, 3,280, 3,092 | 10.5, 9.5, 10.7 | 8.9, 8.5, 9.0 | 3.4, 5.2; 4.0 |
| + the committer | 2,819, 3,376, 3,296 | 13.0, 7.0, 6.6 | 16.5, 10.0, 9.6 | 3.05, 4.5; 4.0, at the full rate |

A later run of the final code, at a load average of 50, had 3,369 batches/s, with medians of 3.3 round trips for a write and 4.6 for a query.

Wrong guess: that 4 round trips would bound every query. The slowest take 6. The call to a driver in another zone and the collection of byte counts also lie outside the rounds, and are the likely cause; they were not timed apart.

### One data center

The command of "Cost of the fixes" in docs/performance.md, with `--workers 32 --queries analyst,empty`, on a RAM disk. The last column is `--workers 4 --records 1000 --queries empty --concurrency 64 --count 8000` on an unlimited link.

| ms | Mix p50 | Mix p99 | Empty query p50 | Acknowledgement p50 | 64 clients: queries/s |
|---|---|---|---|---|---|
| Before | 29.5, 19.3, 19.8 | 159, 47.9, 43.6 | 19.7, 12.3, 11.6 | 8.7, 5.7, 5.5 | 1,700, 3,500, 4,000 |
| + exemption | 24.5, 17.2, 14.4 | 58.2, 44.6, 44.5 | 13.2, 11.8, 3.5 | 3.7, 2.9, 2.6 | 2,200, 5,700, 8,000 |
| + sharing | 20.4, 18.0, 6.4 | 44.8, 47.8, 16.0 | 3.8, 5.8, 2.8 | 3.0, 2.9, 1.3 | 3,000, 5,700, 5,300 |
| + pipelining | 20.9, 14.9, 9.6 | 47.6, 36.0, 22.4 | 9.7, 5.3, 4.0 | 3.3, 2.5, 1.6 | 3,200, 8,900, 4,400 |

The exemption gains in every run, also for writes, whose rounds no longer compete with queries for tokens. The mix has one client and so shares nothing: the differences between the last three rows show the noise. A gain of sharing is not established by these runs.
With 200 workers the noise hid everything: p99 was 48.7, 69.9 and 51.9 ms before, and 82.1, 48.6 and 52.0 after.

On an idle 32-core AMD EPYC machine, with 200 workers and seed 23, `509bae8d` and `13c01872` ran alternately, with no wrong answer:

| ms | Mix p50 | Mix p99 | Acknowledgement p99 |
|---|---|---|---|
| Before | 19.5, 19.4, 20.6 | 35.0, 34.5, 35.8 | 11.4, 12.0, 11.3 |
| After | 15.0, 14.1, 15.1 | 31.4, 29.8, 31.3 | 7.8, 7.2, 7.1 |

The goal of 25 ms is missed. A query's CPU time has a p99 of about 400 ms, which is 13 ms of all 32 cores, so the rest of the tail is in the workers.

On a 10 Mbit/s link, 64 clients fill the coordinator's link at about 1,400 queries/s in every variant.
With 1,000 commits a second in the simulated data center, the leader sends 2,569 messages a second before and after, and 205 KB/s instead of 201.

## Interactions

| With | Result |
|---|---|
| A retry, a late request | A batch is applied at most once, under loss, duplication and reordering (`TestBatchThatALaterOneHasOvertakenIsAppliedOnce`). An abandoned command still cannot follow a later one of its member. |
| A change of leader, a pause, a crash | Batches of the old term are proposed again, and a shared snapshot is encoded again (`TestSharedCommandFollowsEveryEarlierCommitThroughChangesOfLeader`). |
| A retraction, the cutoff, a late record, `ADD COLUMN`, a drop and a reused name | Each is a command, so one that was acknowledged before a query precedes its snapshot. |
| A pin or an old snapshot | A pin takes a snapshot of its own. Leases count each query, so sharers release theirs independently. |
| A repair, a backup and a restore, a full disk | Unchanged: stored entries have the same format. |
| The memory budget | A stage has at most 64 KiB and one more operation in flight. |

The history checker passed two seeds with `-extra-readers 24` and three and five coordinators, while the leader was killed, paused, restarted and cut off in each direction.
