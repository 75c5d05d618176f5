# A finished copy could not join a group that needed it for a quorum

- **Found by:** a model tester of the coordinators' copies.
- **How it showed:** Of five coordinators, one was down, one was copying, and a third restarted. The catalog stayed unavailable with four running. 0.2.0 resumed.
- **Cause:** The transfer that follows the copy of the state asked for a second barrier, which needs a quorum without the copying member.
- **Fix:** It instead requires a log that is at least as fresh as the first offer, and takes at least that offer's term. The first offer satisfied the restart rule, and by leader completeness such a log has all of its committed entries, including the barrier.
- **Test:** `TestFinishedCopyJoinsAGroupThatHasNoQuorumWithoutIt`.
- **Cost:** None.
- **Still open:** A model that read the code saw that the proof lasts for one attempt, so one lost request needs a new barrier (`TestFinishedCopyJoinsWithoutAQuorumAfterALostRequest`). Keeping the proof across attempts was not tried.
