# When a copy may be deleted

## The problem

A surplus copy was deleted once the catalog listed the table's number of other copies as complete, on workers that were up and had read them since their start.
That is a belief, and it can be old: a dead worker is down after 4 s, a deleted file is found after 10 s, and damage that no query reads after up to a day.

On three real workers with three copies, `ALTER TABLE t SET (replicas = 2)` deleted the only good copy for good, whenever that was the third, in each of three variants:
two workers killed and wiped, their files deleted under the running processes, and their segments zeroed. Without the statement, the first and the last variant lost nothing; the second had no such control.
The simulation then showed the same for a drain, for disks that are rolled back, and for a copy that a worker offers because the catalog does not list it.

## Options

| Option | Outcome |
|---|---|
| Wait for some heartbeats after the decision | Rejected. It is a timeout, and a heartbeat says nothing about the files. |
| The leader asks the remaining workers before it proposes the removal | Rejected. Reading a day takes seconds to minutes, so it needs a queue and retries that the workers' reconcilers already have, and the log would not hold the reason for a deletion. |
| Assign an offered copy, and remove it as any surplus | Rejected. A large drain overflows a worker's list of changes, so the removed copies come back as offers, and would be assigned again without end. |
| Verify only when the count is lowered | Rejected. A move from a good copy to a good one beside a damaged third leaves one good copy, and a rolled-back disk meets no decision at all. |
| **Record the decision, have the remaining copies read, and remove in the command that records the last read** | Kept. |

The last read is thus always fresh: if a worker delays its own for an hour, the others are an hour old, but its own is not. A restart of a counted worker, or any change of the extent's copies, voids the decision.

A move now also reads each remaining copy once, at up to 256 MiB/s while queries run, two copies at a time per worker. A drain or a rebalance takes two more heartbeats.

`drain` also accepts the removal of a worker that is down, on the catalog's list alone. That deletes no file: if the worker returns, it offers its copies.
At first only a restarted process did. One that was paused or cut off got the removal as an ordinary change, and deleted the only good copy in 2 of 2 runs on real processes.
The first fix made its next list a full one (`TestScenarioRemovedWorkerKeepsTheOnlyGoodCopy`). That was one example of the next problem.

## A verification that is old when the worker acts on it

The removal was committed on fresh reads, but the worker deleted its files whenever it next fetched its assignments. On real processes: pause the worker, drain it or lower the count before it is down,
wait for the removal, wipe or zero the other two copies, and resume it. It deleted the only good copy in all 3 runs that reached the removal, even when the catalog knew of the wipes. Without the removal nothing was lost.
The planner removes no copy of a worker that is already down, so the outage must begin between the last heartbeat and the last read, which takes minutes for a large extent.

| Option | Outcome |
|---|---|
| A maximum age of the verification | Rejected. It is a threshold, and a slow read of a large copy would exceed it forever. |
| A full list after each outage | Rejected. The offer that follows was answered from the same old verification. |
| A second verification for every offer | Rejected. It doubles the reads of a rebalance, and a pause during the second one has the same effect. |
| **Delete only on the reply to an offer, and record the revision at which each worker went down or came up** | Kept. |

A list now orders a deletion only for an extent that no longer exists. For all other copies `checkOfferedCopy` decides, when the worker is about to delete, so the special case in `RemoveWorker` is gone.
It requires that the worker and those that read have been up since the decision, and that no coordinator process has started an epoch since. That also voids a report that an outage has delayed.
The catalog records no outages of a removed worker, so that keeps its copies until it is restarted. A move costs one more log entry per batch of offers, and no further read.

Offers were rare before, which hid two faults: a holder without space for repairs, or one that was down, deferred them forever (`TestSurplusCopyIsDeletedAlthoughAHolderLacksRepairSpace`, `TestSourceThatServesNobodyGetsFewTargets`).

What remains: a pause between the reply and the `unlink`, which no protocol excludes, and a stall that records no outage, such as a pause of all coordinators. After the latter, the catalog still acts on every loss that it knows of.

## Interactions

| With | What happens | Test |
|---|---|---|
| A retry, or a report that is an hour late | A report names its decision and its process. Any other is ignored | `TestEventsBetweenTwoVerificationsVoidTheRemoval` |
| A higher count meanwhile | The count is checked again with the last report | the same |
| A retraction, the cutoff, a pin, a late record, `ADD COLUMN` | They change no file of a sealed extent. An open extent is sealed before an offer of it is decided | `TestOfferIsDeferredWhileAHolderIsUnconfirmed` |
| A drop or a purge | It deletes all copies, and needs no verification | |
| A repair | The damage that a verification finds voids the decision, and the surplus copy becomes a source | `TestScenarioLowerCountKeepsTheOnlyGoodCopy`, `TestScenarioDrainKeepsTheOnlyGoodCopy` |
| A backup and a restore | A restore drops the decision. The copies of the replaced history go once the restored ones are read | `TestOfferAfterARestoreDependsOnTheToken` |
| A crash at any step, or a disk that is rolled back | The decision is in the log. A restarted worker's offer needs a new one | `TestScenarioOfferedCopyIsKeptIfItIsTheOnlyGoodOne`, `TestRandomSchedulesWithMoves` |
| A worker that is paused or cut off | Its offer needs a new decision | `TestScenarioReconnectedWorkerKeepsTheOnlyGoodCopy`, and the mutation `stale-verification` |
| A full disk | A verification writes nothing, and does not wait for the fetches that lack space | |
| The memory budget | It uses the scrubber's buffers | |

The mutations `unverified-removal` and `unverified-offer` restore the old rules, and fail all 18 and all 9 cases of their scenarios.
