# A coordinator that returns with an old or an empty disk

## Problem

Raft assumes that a member remembers what it acknowledged and how it voted. A member that forgets can elect a stale
peer, and a commit disappears. The initial design reports this with hashicorp/raft in 3 of 3 trials (not repeated here).
It prescribes two mechanisms: a wiped member joins under a new ID through a membership change, and every restarted member
is barred from quorums until one of two conditions holds.

etcd's Raft adds an obstacle. A leader never lowers a follower's match index, and a follower panics on a heartbeat whose commit
index is past its log. So a rolled-back follower cannot simply be caught up by the leader while its votes are filtered.

## Options

| Option | Outcome |
|---|---|
| New ID and a membership change for an empty directory; message filters for a restarted one | Not built. It needs two mechanisms, a way to reset the leader's match index, and an agreed membership in the middle of a recovery. A rollback to before a membership change would bring back an old quorum. |
| Force an election when a member restarts, to reset the match indexes | Not built. Every restart of a follower would stall writes. |
| **Recover outside Raft: copy a log that covers what may be forgotten, then start Raft** | Chosen. |

With the copy, Raft's own vote check enforces "support only a candidate as fresh as the freshest report", and the leader's
match index is true again. An empty directory becomes the extreme rollback, so it keeps its ID. The same copy serves as
Raft's snapshot transfer, and `init` and `recover` are one operation: seed one member, and let the others copy it.

The price is that the set of names changes only offline, through `recover`. Replacing a machine needs no change.

## Holes found while reasoning about it

- **Two empty members and one stale survivor** satisfy "all have reported", and would drop commits silently. A majority without state now waits for `recover`.
- **A vote for an earlier process.** If voter and candidate both roll back, a delayed vote can count in a term in which the voter votes again.
  Asynchronous writes widen this, since a vote request leaves before the candidate's term is durable. A vote now echoes the candidate's process nonce.
- **Two files cannot be replaced atomically.** A crash between the new log and the new state would look like a lost disk, and use up the fault budget.
  The state is staged under a second key prefix, and the rename of the log switches both.
- **IDs after `recover`.** The survivor does not know how many were issued. Adding a constant repeats IDs if two recoveries start from the same stale log,
  so the step is the time in microseconds, and at least 2^40.

## Checks

Without the rule, 15 of 200 random schedules end in a panic, and three scenarios get an answer from a cluster that must wait.
Waiting for a majority of the other members instead of all passes all 200, and fails only its scenario.
The first version of that scenario missed it too: it needs a leader that is silent to the probe, and then commits with the lost acknowledgement.

On real processes with 2,500 batches, a coordinator answered 0.17 s after a restart with a deleted directory, 0.5 s after one with
a truncated `state.db`, and 0.39 s after one with a corrupt log (one run each, on a loaded machine).
