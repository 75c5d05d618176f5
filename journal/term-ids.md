# Telling an outdated copy of the coordinators from their successors

## Problem

A worker knows the last log entry that it has seen. After a move, it must follow the coordinators if they have that entry, and refuse them otherwise. Terms and indexes cannot decide that, because a copy issues the same ones as its original.

The [first rule](address-epochs.md#a-copy-of-running-coordinators) inferred it from the length of each member's log when that left an address. It refused two ordinary operations, and needed a condition for each. A model tester then
[lost 20 of 30 batches](bugs/restarted-worker-followed-an-outdated-copy.md) in four cases in which the copy had no such record.

## Options

| Option | Outcome |
|---|---|
| Compare the departures by member name | Not built. A directory of 0.4.0 has none, and an empty member that keeps its address looks like one whose log the others have copied. |
| Record the revisions that each epoch skips | Not built. The copy commits registrations and health changes before its first epoch, under the revisions of the lost commits. |
| Record the first index of each term | Not built. If the original restarts right after the copy, both start the same term at the same index. |
| **Record a random ID and the last index of each term** | Chosen. |

Each log entry already has the random ID of the process that has proposed it, so the log's format stays. The ID of a term is that of its first command. A copy starts with an election, and shares no process with its original,
so it ends the copied term at the copied index, and gives every later one another ID. The catalog thus has an entry exactly if it has the term with that ID, up to that index. A leader commits a barrier before it concludes that it lacks one.

A worker can only be refused if a commit is lost, so no restart, move, replacement or cold copy needs an exception. The addresses decide only whether a loss is accepted: a start of all coordinators on earlier directories is a documented state, in which the workers keep their copies.
Such a worker registers again, or its lost position would make it refuse the next move.

The position is in the header of every call, because a member that keeps its address redirects a running worker to the copy without any registration or announcement.

## Whose addresses

The first version hashed the list that the worker had from its registration. That list gets outdated while the positions advance, which caused [a false refusal and a loss](bugs/position-had-the-addresses-of-another-leader.md). Each reply now has its sender's hash.

Leaders whose `--join` differ have different hashes, so a rollback in place under another leader is refused. A hash of the members' own addresses in the address table would be equal on all of them.
It was not built: behind NAT, a copy can keep every own address, and the refusal would become a silent loss.

## What a refusal stops

A worker of a cold copy with a wrong `--join` also has a position that the catalog lacks, and the two logs cannot tell which side is the copy.

| Option | Outcome |
|---|---|
| A refusal only fails `set-addresses` | The first version. The copy [admitted the other workers](bugs/refused-copy-admitted-other-workers.md), and 20 of 31 batches were lost. |
| Every refusal stops the leader | Not built. One stray worker would stop a healthy cluster. |
| **A refusal at the worker's registered address stops it, until that worker is heard from** | Chosen. A stray worker has another address, or the registered process sends heartbeats. |
| Commit the refusal to the catalog | Not built for lack of time. It would survive an election, and let every member refuse queries. |

## Cost

A header has about 25 more bytes, a reply with a position 10 more for the hash, and the catalog one record for each election. A leader with the worker's addresses compares only their hash.
With 3 coordinators and 3 workers on one loaded machine, and 600 successive batches of one record in each of three alternating runs:

| Build | Median latency of a batch | CPU time of the coordinators |
|---|---|---|
| Before | 3.16, 3.04, 3.11 ms | 1.01, 1.10, 1.10 s |
| With term IDs | 3.03, 3.06, 3.21 ms | 1.06, 1.09, 1.08 s |
| Also with the position stored before each acknowledgement | 4.58, 4.45, 4.72 ms | 1.09, 1.20, 1.08 s |

## What remains

- **The last 5 s before a crash of the workers.** A worker's files are equal whether its last batches were committed or not, so only a second durable write, between the commit and the acknowledgement, can tell.
  The prototype in the last row closed this case. It was not kept: it adds half to the latency of every small batch, and makes the reply for a committed batch wait for a disk that may hang, against a mistake that the guide forbids. With it, the tests of package `replication` did not end within 10 minutes.
  A write without an fsync would not survive a power loss, which is the likely cause of a crash of all workers.
- **Commits that no reachable worker has seen.** Nothing outside the lost directories has a trace of them.
- **A copy that keeps every address, or on which `recover` has run.** The first is equal to a rollback in place, and the second to the recovery of a lost quorum.
