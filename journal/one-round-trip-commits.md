# A query's commits in one round trip each

## Problem

On [1,000 workers](where-the-time-goes.md) with round trips of 2 to 3 ms, every query spent 18 ms in the coordinator. It commits a snapshot and a receipt in sequence, so the limit is two round trips and two fsyncs.

A build that delays each message between nodes by 1.5 ms and each fsync of the Raft log by 0.6 ms showed the same 17.5 ms on one machine. It had three causes:

| Per query | Before | After |
|---|---|---|
| One-way trips of the two commits on a follower, which serves two queries in three | 8 | 4 |
| Waits of up to 2 ms for a commit of ingest in a [pipeline](raft-pipeline.md), per commit | 3 on the leader, 5 on a follower | none |
| Round trips for the byte count of a query that runs for over 15 ms | 1 | none |

## Design

**Urgent operations have a class of their own in each pipeline.** One waits only for an earlier urgent one, so many clients still share batches.

**The reply to an urgent call waits for the recipient's fsync, and names its last durable entry.** That call was answered anyway, so there is no new message.
The leader takes the reply as the follower's acknowledgement. A follower takes it as the leader's: it commits what both have on disk, if two members are a quorum.
A slow disk holds a reply for at most 50 ms. Raft's own messages still follow, and commit the entry if the reply is lost or empty.

Barriers of statements are urgent too: those of a pinned snapshot, and of a description over the PostgreSQL port.

**The driver ends the coordinator's wait for an exchange when the query ends.** The coordinator canceled that call after the driver's reply, and then waited for the answer to count its bytes.
The first measurements missed this, because their query took under 15 ms and so never made the call.

## Why a follower may commit

Follower F commits index i in term t if all of these hold:

1. Its own log file reaches i, and ends with an entry of term t.
2. The leader L of t has replied that its file does too.
3. Both were in term t at that moment, and two members are a quorum.
4. F has sent no report of the [restart rule](restart-rule.md) since it started that call.

By log matching, both files then have the same entries up to i, and entry i is of term t. That is Raft's own condition for a commit, which does not depend on who observes it.
Every later leader needs the vote of L or F, and neither votes for a log without i. A deposed leader cannot use this: one of the two has then left term t.
The entry was appended after the query began, so the snapshot is linearizable as before, without a clock or a lease. A follower's commit index can now exceed its leader's, as it can in Raft after any election.

Condition 4 closes a hole that Raft alone does not have. L can reply, and then restart on an older copy of its disk. It recovers from the reports of the others, which lack the entry while it is in flight.
F would then receive the entry and commit it alone, and L and the third member would elect a leader without it. A leader's own commit has no such window, because its next process starts after it.

With condition 4, the process that replied was running after F started the call. Any later process of L asks for F's report after that. So the report either voids the reply, or follows the commit and has the entry.
The other proof of the restart rule, a barrier without L, needs F in a later term, which it enters after the commit. A loss of F's disk is covered as for any acknowledgement: L has the entry.

`TestFollowerIgnoresADurablePositionThatItsReportHasFollowed` loses an acknowledged command without either half of that check. `TestUrgentProposalNeedsAQuorumOfDisks` fails if a reply precedes the fsync, or if two of five members suffice.
`TestRandomFaultsKeepEveryAcknowledgedUrgentCommandOnce` passed 1,500 schedules. The history checker found no violation in 3,358 new snapshots while 13 faults hit the leader and the followers, among them a rollback, a wipe and a loss of power.

## Measurements

The build with the delays ran three coordinators and four workers on four cores of a busy machine, with 200 to 240 batches a second. The variants alternated, and every answer of `bench` was checked.
The rows are the mean of "coordinator: snapshot, plan and receipt" in `bench --profile`. With the delays' own overhead, the limit is about 8.2 ms.

| ms, by run | A query without work | A top-1,000 |
|---|---|---|
| Before | 17.6, 17.4, 17.5 | 20.2, 20.1, 20.0 |
| Only the class of urgent operations | 15.4, 15.3, 15.2 | |
| Only the durable position in the reply | 12.0, 11.9, 12.0 | |
| Both | **9.0, 8.9, 8.8** | 12.2, 12.3, 12.1 |
| And the driver ends the wait for an exchange | the same | **9.5, 9.2, 9.5** |
| Five coordinators: before | 18.5, 18.7, 18.8 | |
| Five coordinators: after | 15.2, 15.5, 15.5 | |

| Elsewhere | Before | After |
|---|---|---|
| Acknowledgement of a batch, p50, ms | 16.4, 16.3, 16.3 | 16.6, 16.6, 16.7 |
| A count by `pgbench`, through a follower, ms; answers not checked | 25.0 to 26.0 | 12.4 to 16.7 |
| The same through the leader | 17.9 to 18.2 | 12.3 to 16.2 |
| 6,000 queries of 64 clients without delays, s | 2.0, 1.9, 2.0 | 2.0, 1.9, 1.9 |
| The same on a saturated link of 10 Mbit/s, s | 4.3 | 4.3 |
| Their p50, ms | 42, 45, 44 | 36, 33, 32 |
| Their p99, ms | 78, 71, 73 | **95, 99, 95** |
| Zones 80 ms apart, round trips outside the rounds: p50 and p99 | 4.1 and 6.1, on an earlier day | 3.5 and 4.0, in one run |

On the saturated link the p99 is a quarter higher. We did not trace that; probably the followers' clients now take a larger share of the leader's link.

## The CPU time outside the rounds

One core of the same machine. `BenchmarkRequestPath` in `driver` has 3,000 extents, of which 1,000 grow. The rows on HTTP are from a profile of a top-1,000 of URLs.

| Step | ms |
|---|---|
| Encode the delta of the view | 0.39; 0.56 before its digests shared a buffer |
| Apply it | 0.46; 0.68 before |
| Plan the readers | 0.45 |
| Encode and decode the driver's reply, with deflate | 0.75 and 0.42 |
| Parse, bind, format and digest on the coordinator | 0.7 |
| JSON: write and read | 0.36 and 0.44 |
| gzip and gunzip | 1.3 and 0.7 |

## Interactions

| With | Result |
|---|---|
| A retry, a duplicate, a late reply | A reply states a fact about a term and an index. One of an earlier term is ignored, and batches are applied at most once as before. |
| A crash, a rollback, an empty disk | See the argument above. |
| A restore, a recovery, a move | They stop the replica, and a reply counts only for the replica that made the call. |
| A full or hung disk | The write does not finish, so the reply is empty. |
| A retraction, the cutoff, a late record, a changed column, a repair, an old snapshot | Unchanged: the log has the same entries in the same order. |
| The memory budget | One small record per held reply, dropped after 50 ms. |

## Not built

- **Starting the query before its snapshot commits.** Only the leader knows the snapshot's content that early. It would save one round trip on a third of the queries, and need a way to revoke a snapshot's ID.
- **Compressing the response while the receipt commits.** It would hide up to 1.7 ms of a top-1,000, but the receipt's ID and the time are part of the same JSON document.
- **Parsing and binding beside the snapshot.** They take 0.3 ms, and binding needs the snapshot's time and columns.

## What stands in the way

A query keeps four round trips in sequence: the client, the snapshot, the driver and the receipt. With five coordinators, a follower still needs two for each commit, since it and the leader are no quorum.
