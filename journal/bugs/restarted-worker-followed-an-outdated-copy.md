# A restarted worker followed an outdated copy of its coordinators

- **Found by:** a model tester, on real processes.
- **How it showed:** The coordinators' directories were copied while they ran, and the copies were started on other machines. After a restart of the workers with the new `--join`, 9 of 28 acknowledged batches remained, without an error.
- **Cause:** A worker kept the last position that it had seen in the coordinators' log only in memory.
- **Fix:** It stores the position and the coordinators' addresses every 5 s and when it stops, and sends them with its first registration. The leader refuses if all those addresses were left, none with that entry, and a majority with an earlier log. The rule of running workers, "some member left with the entry", would refuse a worker that was down while each member was replaced on an empty directory. A write before each acknowledgement was rejected: it doubles the fsyncs of a batch, and makes a heartbeat wait for the disk. So a copy from the last 5 s before a crash of the workers is still accepted (`TestKilledWorkerRefusesACopyThatLacksOnlyItsLastSeconds` expects that failure).
- **Regression:** A model tester moved the coordinators away and back. No worker could restart afterwards, because the departure from the first addresses stays listed. The rule now needs a later address epoch, and ignores current addresses (`TestWorkerRestartsAfterItsCoordinatorHasReturnedToAnEarlierAddress`).
  The tester then replaced the returned coordinators on empty directories while a worker was down, which was refused, because the departure with the longest log had won. The latest one does now.
- **Second fix:** That tester also showed that the copy has no departure from the observed addresses if it precedes a move, a new spelling or the upgrade from 0.4.0, or if one member keeps its address on an empty directory: 10 of 30 batches remained. The departures are deleted, and the catalog [records its terms](../term-ids.md) instead. A coordinator remembers the workers that it has refused, so that `set-addresses` fails although they have exited.
- **Still open:** Commits that no worker has stored, and copies that [count as an accepted rollback](../term-ids.md#what-remains).
- **Test:** `TestRestartedWorkerRefusesACopyThatLacksAnAcknowledgedCommit`, `TestKilledWorkerRefusesAnOutdatedCopyUntilItsPositionIsDeleted`, `TestRestartedWorkerRefusesAnOutdatedCopyWhateverItsAddressTable`, `TestWorkerRefusesOutdatedCopiesBesideAnEmptyMemberAtAKnownAddress`, `TestWorkerFollowsAMoveAfterARollbackAtTheSameAddress`.
- **Cost:** A file of under 100 bytes, and two fsyncs every 5 s during ingest, or every minute in an idle cluster. About 25 bytes in each call of a worker to the leader.
