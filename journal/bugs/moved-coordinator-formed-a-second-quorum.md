# The previous process of a moved coordinator formed a second quorum

- **Found by:** a model tester. Another showed it without a restart, through an interrupted `set-addresses`, and that a move with one of five coordinators down stopped the cluster.
- **How it showed:** The previous process returned, and another coordinator restarted with the old `--join`. In a partition, both sides acknowledged 5 or 6 batches, and one side's were lost.
- **Cause:** Addresses were only in memory, and the members accepted any process with a member's name. `set-addresses` needed every member, and the guide's alternative, restarts, left no quorum for the restart rule.
- **Fix:** [Stored addresses with epochs](../address-epochs.md) fence the previous process. The command needs only the moved members and a majority.
- **Test:** `TestPreviousProcessFormsNoQuorumWithAMemberThatHasTheOldJoin`, `TestPreviousProcessFormsNoQuorumWithARunningMemberThatHasMissedTheMove`, `TestMemberThatHasMissedMovesLearnsThem`, `TestInterruptedMoveFormsNoSecondQuorum`, `TestMoveByRestartsFencesThePreviousProcess`, and the random reconfigurations.
- **Cost:** 8 bytes per Raft message, and an election per move. A return to an earlier address needs `set-addresses`.
