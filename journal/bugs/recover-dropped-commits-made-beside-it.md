# `recover` dropped commits that a quorum made during it, or after it had failed

- **Found by:** a model tester of the coordinators.
- **How it showed:** The chosen member's disk stalled, or a partition failed the command after that member had started the generation. The other two elected a leader and acknowledged 20 batches, which the new generation lacked. The command named no missing log.
- **Cause:** The probe that checked for a leader stopped nobody.
- **Fix:** `recover` [fences](../address-epochs.md#generations) every member that answers, and chooses among the logs that they report afterwards.
- **Test:** `TestRestartedMembersDoNotResumeBesideAFencedOne`, `TestFailedRecoverLeavesNoQuorumInThePreviousGeneration`, and the random reconfigurations.
- **Cost:** After a failed `recover`, the fenced members commit nothing until it is repeated.
