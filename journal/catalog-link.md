# Fitting 1,000 commits a second on the leader's link

## Problem

The leader's link is 10 Mbit/s, and background traffic may use a quarter of it. Each commit arrives once and leaves once
per follower. Queries share the link, and each one waits for a replication round of its own.

## Small messages

A commit with a key is at most 50 bytes: the key is hashed to 16 bytes, the digest is cut to 8, and there is no worker or
incarnation in it, because a registration seals the worker's extents. Heartbeats are limited to 500 a second in all, and
carry revisions instead of assignments. Relaying commits through rows of workers was not built: it adds a hop and a
failure mode, and the budget is met without it.

## Rounds cost more than commits

The first version proposed each commit by itself and relied on the consensus layer, which groups proposals into at most
250 rounds a second. It met the budget in payload: 1.69 Mbit/s on 1,000 real worker processes, with acknowledgements at
p50 7.8 ms and p99 14.8 ms on a RAM disk. But the simulated network counted 3,589 messages a second in each direction, of
which 1,500 are commits and heartbeats. At 52 bytes of TCP/IP headers each, that would be 3.0 Mbit/s. Commits also used up
all 250 rounds, so every snapshot waited for the pacer.

Now the leader sends the waiting groups as one command, and starts the next round 2.5 ms later for each extra group in the
last one, up to 10 ms. A fixed 10 ms tick was rejected because it would limit a lone sequential writer to 100 batches a second.

| Simulated: 1,000 workers, 1,000 commits/s, 20 snapshots/s | Before | After |
|---|---|---|
| Sent by the leader | 185 KB/s | 137 KB/s |
| Received | 103 KB/s | 82 KB/s |
| Messages a second, each way | 3,589 | 2,536 |
| Sent, with estimated headers | 30% of the link | 21% |
| Mean time to take a snapshot | 4.9 ms | 2.2 ms |

Eight alternating pairs ran on real processes with
`shardstat bench --workers 64 --records 2000 --queries idle,empty --count 300 --ingest-rate 1000 --idle-duration 5s`, on a
RAM disk. The machine's load average was 140 to 550 from other work, so only the link figure is steady.

| | Before | After |
|---|---|---|
| Coordinator link, Mbit/s | 1.55 to 1.58 | 1.09 to 1.11 |
| Empty query p50, ms | 7.9, 8.6, 11.1, 18.5, 19.5, 18.3, 11.0, 8.5 | 4.5, 14.7, 10.5, 20.0, 19.8, 6.8, 4.3, 3.7 |
| Acknowledgement p50, ms | 7.2 to 9.8 | 7.5 to 11.2 |
| Acknowledgement p99, ms | 10, 10, 13, 25, 18, 26, 14, 15 | 13, 3548, 19, 29, 48, 60, 14, 14 |

The second run of the new version stalled once for 3.5 s, without a client retry, and its link figure (0.66) is left out. Its
logs were not kept and the stall did not recur in six more runs, so the cause is unknown.

## Receipts

Each coordinator has one proposal in flight. A receipt that is proposed right after its query would make the next query's
snapshot wait for a whole extra round, and a flush once a second would block the link for tens of milliseconds. Receipts
therefore travel inside the next snapshot command, and get a command of their own only after 200 ms. This was reasoned,
not measured.

## Finding the leader

A short timeout per attempt would find a paused leader quickly, but would send a busy one a duplicate of every call. The
client keeps the first attempt running and asks the other coordinators after 400 ms. In ten simulated runs each, commits
resumed within 1.32 s of a crash and 1.34 s of a pause, election included.

## Refusals need the latest state

A batch's identity is checked on the leader's local state, which costs no log entry. A deposed leader can then report committed batches as a gap, which caused
finding 14 of [history-checker.md](history-checker.md). A refusal is now confirmed after a barrier, so accepted batches still cost no entry.
`TestDeposedLeaderReportsNoGapAfterCommittedBatch` isolates the leader with 20 seeds; it failed in 5 of 5 runs without the barrier.
