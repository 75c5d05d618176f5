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
