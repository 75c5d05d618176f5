# Moving coordinators, and changing their number, without a second quorum

## Problem

In 0.4.0 a coordinator's address lived only in each process's `--join` and memory. Model testers lost acknowledged batches in four ways:

- The previous process of a moved coordinator returned, and a member that had restarted with the old `--join` formed a quorum with it. So did a member that an interrupted `set-addresses` had missed.
- A change of the members counted "half of the previous members" by the list of a member that had missed the last change.
- `recover` probed the members, but stopped none. They could commit during it, or after it had failed, and the next generation dropped that.
- A change from three members to two trusted a rolled-back log, although the removed member had the commits.

The manual forbade the first. But an operator moves a coordinator because its machine is unreachable, which is just when nobody can stop it.

## Options

| Option | Outcome |
|---|---|
| Commit the address as a Raft entry | Not built. The entry must take effect when appended and revert when truncated. It also needs a leader, so a cluster whose members all have new addresses could never commit it. |
| A new generation for each move | Not built. Every member would copy the whole state, every worker register again, and running exports fail. |
| An incarnation number for each start of a process, independent of addresses | Reasoned through, and dropped. It also covers two machines behind one name. But every restart then needs a durable write on all others, and a leader that learns of it indirectly must step down, since it may have counted the earlier process. A previous process that its supervisor restarts would take the membership back. |
| **A table of addresses with epochs, as a condition on Raft's messages and on the restart rule** | Chosen. Raft's log, terms and quorums stay as they are, and a restart without a move writes nothing. |

## The table

Each member has an entry: an epoch, an address, and the set of its addresses so far. Two entries merge into the greater (epoch, address) and the union of the sets. So tables converge in any order,
a delayed request undoes nothing, and concurrent moves have one winner. `set-addresses` only writes a greater entry to the members that answer; they pass it on.

1. Raft messages pass only between equal tables. A member makes a new table durable, and then restarts its replica.
2. A process takes part in Raft, and its reports count, only if the table has its own address.
3. When its own epoch changes, a process repeats the [restart rule](restart-rule.md), from reports that have its table.

## Safety argument

Assume that one address has one process at a time, and that the members with a lost disk or an unfinished move are a minority.

For a member that does not move, a change of the table is a restart of its replica with its log intact, and a refused message is a lost one. Raft tolerates both. It remains to show that a move is a restart
of the member on a rolled-back directory, which the restart rule covers. That needs the previous process P to have no effect once the new process N takes part. Let T be N's table. P never runs under T or a later table, by rule 2, unless a later move returns to P, and then rule 3 makes P the new process.

- **N has reports from all others under T.** None of them accepts P any more. Whatever P helped to commit, and each term in which its vote can have elected a leader, is in a report, as in the restart rule. No leader still counts P's acknowledgements, because every replica has restarted.
- **N has a barrier that was committed under T.** A majority Q without this member has stored T, so no quorum under an earlier table gets a new vote or acknowledgement from Q. An entry that is still committed there was acknowledged by a member of Q before it stored T.
  The barrier's leader was elected under T, by a majority that had done the same, so it has that entry, and N copies it.
- **A member that forgets T** has lost its disk, and follows the restart rule. Its first proof hears a member with an intact disk, and so T. Its second needs a quorum without it under the earlier table, which does not exist.
- **One race remains in the first case:** a member reports T, rolls back, and recovers from P and the others before those store T. A moved process therefore takes its reports from a second round, which starts after all have reported T. No test forces this race.

Each raised epoch counts as a lost disk until the member is ready, so it matters for safety who may raise one. `set-addresses` does. So does a process that a majority already calls at its address, which lets a whole cluster or a cold copy start elsewhere without a command.
A previous process never has that majority, because the others call the current address in place of any earlier one. The price is that a move back needs the command, or all other members.

## Generations

`recover` now works in three steps: probe, fence every member that answered, and choose the freshest of the reports that the fence returns. The fenced members intersect every quorum, unless the operator has accepted the loss of logs, so the previous generation commits nothing after those reports.
The fence is in memory. A fenced member that restarts needs a leader, which does not exist, or reports from all others, and the report of a fenced member does not count. If the chosen member restarts too, its nonce voids the pending request, and the previous generation may resume.

A change of the members needs an answer from every member of the new list, since a silent one may have a later generation with other members. Without `--accept-data-loss` it also needs every removed member, at its stored address.
All logs of the previous members are then compared, as in the first proof of the restart rule, and the first member of the new generation copies the freshest, even from a removed member.
A removed member counts only if it calls one of the new list: my first version let the change of a cold copy probe, and possibly fence, the original cluster.
The new table's epochs are the generation, so they supersede any move that the reports lack.

## Workers

A heartbeat's reply cannot help a worker whose last known coordinator has moved, so the leader calls the workers. But a cold copy on other machines has the same cluster ID, and the original workers' addresses in its roster.

| Rule for accepting a list | Outcome |
|---|---|
| Any list of the worker's cluster | Dropped before it landed: a cold copy attracts the workers. |
| A list with a known address, or one that `set-addresses` has confirmed | Landed, and wrong. The operator runs that command on a copy too, and a copy inherited one confirmed entry. A tester kept 39 of 171 batches. |
| The catalog has the worker's last incarnation, which the worker stores | Not built. It also serves a worker that was down during the move, but a copy that starts before its original has that incarnation too. |
| **The catalog has the random ID of the worker's running process** | Chosen. A cold copy is made while that process does not exist. A worker that has missed the move of all its coordinators needs the new `--join` again, as in 0.4.0. |

The second wrong guess was that a majority of previous processes is "a quorum that nothing can reach". The workers reached it, because they never dropped an address: 86 of 161 batches remained.

| Rule for calling a coordinator | Outcome |
|---|---|
| Drop the replaced addresses | Needed, though [only after a move](#wrong-guesses-of-the-second-fix), since a copy on a former machine has a later epoch. Not enough: a restart with another `--join` must be able to call any address. |
| Refuse every earlier epoch, as for generations | Not built. A damaged `addresses` file of a single coordinator, or a rollback of all, would lock the workers out. |
| **Both, but an address of the current list needs no epoch** | Chosen. Each request has one more byte. A cluster without a move has epoch 0, and its workers write no file. |

## Copies, spellings and listen addresses

- **A copy on a former address.** Its members replaced that address with the current one, and so joined the original. It is not enough to resolve nothing until the member's own move is recorded, because it resolves again right afterwards. A baseline in the local file would miss a member on an empty directory.
  So each move has a Lamport timestamp in the table, and a member follows only moves that are not earlier than its own. Epochs cannot serve, since `recover` makes them equal.
  Previous processes now call each other at their old addresses, so a return to one needs all others as current members.
- **Another spelling.** I had taken the string in `--join` for the process. A process now probes its stored address, and records the new spelling if it gets its own nonce.
- **A listen address in the member's own `--join`.** The entry also has the address that the others call. Rule 2 cannot tell two processes with `0.0.0.0` apart, but Raft's replies are calls too, and under the new table none goes to the previous process.

## Wrong guesses of the second fix

A model tester found five regressions in it, all on real processes. 0.4.0 had none of them.

| Guess | What happened | Rule now |
|---|---|---|
| A probe of the stored address shows whose it is | The TCP transport serves a call for its own name without dialing, so every previous process got its own nonce. The test transport routed by address, and hid that. | The probe has no peer name. The addresses that the others call must reach the process too, since a stored listen address always does. The test transport has the same shortcut, and one test uses TCP. |
| Safety does not depend on who raises an epoch | Each retaken membership is one more rolled-back disk. With two moves and no lost disk, 10 of 41 batches remained. | See the safety argument. A whole cluster's return to earlier addresses had worked only through this bug, and needs `set-addresses`. |
| A new spelling is a move to it | The others were redirected to `0.0.0.0`, and the second restart lost the quorum. | The entry keeps the called address, and each member calls the spelling of its own `--join`. |
| A refused probe means that no previous quorum exists | The original refuses a probe with the names of a resized copy, which then got 53 of 63 batches. | That probe has no names. Treating every refusal as a quorum was tried first: in 1 of 10 random seeds, a fenced process of an earlier membership blocked the command. |
| A known address shows that a list is the worker's own cluster | Both lists had `0.0.0.0:7464`, and a copy that was made while the workers ran has their process IDs. It got 54 of 64 batches. | The rule is deleted. Only a confirmed list is announced with effect, `recover` clears the confirmation, and an entry with only a listen address never has one. |
| An address that the next list lacks has been left | A list is one leader's view, which differs without a move. The workers dropped their only reachable addresses. | The list names the addresses that moves have left. |

I considered deleting both the announcements and the dropping. Without the first, a running worker is stranded once all its coordinators have moved. Without the second, it commits to a copy on a former machine,
which is a silent loss in exchange for a loud outage. Both stay, restricted to what `set-addresses` and the table have recorded.

After a third round of finds, a coordinator among others [refuses a listen address](bugs/listen-address-was-an-identity.md) as its own entry.
That made three rules unnecessary: the probe of the addresses that the others call, the clearing of confirmations by `recover`, and a second probe of a removed member.
An entry now [lists its spellings](bugs/second-respelling-stalled-a-rolling-restart.md), so an external address serves only NAT and proxies.

## A copy of running coordinators

Such a copy has the workers' process IDs, and `set-addresses` cannot tell it from a move if it does not reach the original. The worker can: it has either a leader, or has seen entries that the copy lacks.

| Rule for a list from a process that is not the worker's leader | Outcome |
|---|---|
| Refuse it while the worker's leader answers | Needed for a snapshot of an idle cluster, which is current for up to a minute. Not enough: the announcement is repeated, and succeeds in the original's next outage. |
| Compare the sender's revision or term with the worker's | Not built. Both sides of a fork issue the same terms, and revisions that follow the time. |
| Record the end of the log at a member's last move | Not built. A second move within the copy records a position of the copy's own history. |
| The first rule, and the end of the log at the departure from an address that the worker knows | Landed, and [replaced](term-ids.md), because a copy can lack that departure. A process copies no log before it has recorded its address, so that position is in the original's history, and comparable with those in the worker's heartbeats. |

The original commits at each election, and at least once a minute. From then on, no worker that has heard of it accepts the copy. What remains is a copy that has every entry that the worker has seen, beside an original that is silent for 5 s. That is a move, and the guide's steps are the same.
A worker learns positions from heartbeats and from [each reply that acknowledges a commit](bugs/copy-took-workers-before-their-next-heartbeat.md). It [stores the last one](bugs/restarted-worker-followed-an-outdated-copy.md) every 5 s. Only one worker may know of the last commit, so the leader probes all before it announces a move, and one refusal holds back the others.

## A worker that misses the move of a majority

Stop all nodes, start copies of the coordinators elsewhere, and start the previous processes and the workers with their old `--join`. If the operator means a cold copy, the previous processes must commit. If the operator means a move, they must not.
Their directories and the messages that they get are equal in both cases, provided that the new machines do not reach them. So no rule in those processes can help.

| Option | Outcome |
|---|---|
| The moved coordinators fence the previous addresses | Not built. It is a race with the first commit, and a mistaken command on a copy stops the original. |
| The moved coordinators serve only once all workers know | Not built. A cold copy needs no command, so it would have to wait too; one dead worker would stop a cluster. |
| **`set-addresses` fails until every worker has stored the move** | Chosen. Its success proves that no worker commits to the previous processes, and its failure names the workers. |

The command waits only after a move of a majority at once, which the table records as one confirmation number in a majority of the entries. After successive moves, the later previous process knows that the earlier one has moved.
A rule for every move was dropped: the loss of a zone takes a coordinator and workers together, and the replacement of that coordinator must succeed.

## A silent removed member

`--accept-data-loss` was mandatory in 0.4.0, and I first let it select the variant without the removed members. Every existing runbook therefore still lost batches after one rollback. The kept logs cannot show it: a log that is cut where the other member stopped equals that member's.
The workers know their highest revision, but only until they restart, and a member without a quorum has no roster to ask them. So `recover` refuses unless `--lost-coordinators` names each silent removed member.
A directory of 0.4.0 has no table, so the members report the addresses from which the removed ones probe them.

## Checks

`TestRandomReconfigurationsKeepEveryAcknowledgedCommand` moves members while their previous processes run, interrupts the commands at any call, rolls back disks, restarts members with outdated lists, changes their number, recovers them,
and splits the network so that both sides could have a quorum. It writes to and reads from every process. Seeds 0 to 999 passed; CI runs 10.

| Safeguard removed | Random seeds that fail | Scenarios that fail |
|---|---|---|
| Equal tables for Raft messages | 1 of 60 | 3 |
| The process's own address | 2 of 40 | 1 |
| The repeated restart rule | 0 of 40 | 1 |
| The file of the table | 23 of 40 | 2 |
| The fence of `recover` | 2 of 40 | 1 |
| A fenced member's report does not count | 0 of 40 | 1 |
| Every member of a new list answers | 0 of 40 | 1 |
| The copy from a removed member | 3 of 40 | 1 |
| The second round | 0 of 40 | 0 |

The rows come from successive versions of the random test. The first found no split without the first safeguard: it healed the network so often that the previous process always learned of its move.

## Cost

Each Raft message has 8 more bytes. A move costs one election. On the virtual clock, with delays up to 1 ms and 50 seeds each:

| Members | Longest gap between commits, median and maximum | From the command until all answer |
|---|---|---|
| 3 | 11 ms, 121 ms | 220 ms, 321 ms |
| 5 | 118 ms, 222 ms | 232 ms, 338 ms |

A new leader makes one small call to each worker, and repeats it every second for a worker that is down. After a failed `recover`, the fenced members wait until it is repeated.

## What this does not cover

- Two machines behind one address, as after a change of a DNS name while connections to the previous machine survive. The guide says to use another address.
- A majority of previous processes that [reaches no worker](bugs/previous-quorum-answered-queries.md), or that has workers [before `set-addresses` has succeeded](#a-worker-that-misses-the-move-of-a-majority).
- A cold copy that has a former address for every member. It looks like returning previous processes, and needs `recover`.
