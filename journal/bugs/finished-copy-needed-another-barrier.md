# A finished copy could not join a group that needed it for a quorum

- **Found by:** a model tester of the coordinators' copies.
- **How it showed:** Of five coordinators, one was down, one was copying, and a third restarted. The catalog stayed unavailable with four running. 0.2.0 resumed.
- **Cause:** The transfer that follows the copy of the state asked for a second barrier, which needs a quorum without the copying member.
- **Fix:** It instead requires a log that is at least as fresh as the first offer, and takes at least that offer's term. The first offer satisfied the restart rule, and by leader completeness such a log has all of its committed entries, including the barrier.
- **Test:** `TestFinishedCopyJoinsAGroupThatHasNoQuorumWithoutIt`.
- **Cost:** None.
- **Second cause:** A model that read the code saw that the proof lasted for one attempt, so one lost request needed a new barrier.
- **Second fix:** The member keeps the proof (identity, last position and term) in memory until it takes part in Raft, and accepts the log of any member that satisfies it. That is as safe as a delayed request, since the first source could meanwhile have replicated any such log. The tests are `TestFinishedCopyJoinsWithoutAQuorumAfterALostRequest` and `TestRestartProofCoversOnlyFreshLogsOfItsIdentity`.
