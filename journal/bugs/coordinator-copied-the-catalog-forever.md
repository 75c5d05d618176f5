# A coordinator that needed a full copy of a large catalog copied it forever

- **Found by:** A model tester of the core under faults.
- **How it showed:** With a catalog of 45 MB, links of 3 Mbit/s and 100 kB/s of commits, an emptied coordinator copied for minutes, was ready for 35 s while minutes behind, and started again.
- **Cause:** A copy ended at the source's position at its start. The rest had to come through Raft within the 30 s for which the source still deferred compaction. Readiness needed only a known leader.
- **Fix:** The copying member fetches committed entries between the chunks of the state, keeps them on its own disk, and applies them to the staged checkpoint (`backlog.go`). It then opens a second transfer from that position, with the same barrier and freshness checks, so the restart rule is unchanged. A follower is not ready until it has applied the first commit index that it received, nor while it is 5 s behind (`lag.go`).
- **Rejected without building:** Keeping the entries in the memory of either member has no bound. Keeping them on the leader's disk lets one member's fault fill another's disk, and does not survive a change of leader.
- **Failed attempts:** Waiting 5 s for a first `MsgApp` delayed the readiness of a follower that restarted between two heartbeats of an idle leader; it now proposes a barrier. The second transfer removed an accidental protection against [a duplicate request](duplicate-request-changed-a-copied-state.md).
- **Tests:** `TestCopyOnSaturatedLinkIsNotRepeated`, `TestCopyContinuesFromStagedCheckpoint`, `TestFollowerFarBehindIsLagging`. The case above now catches up with one copy, in 5 minutes.
- **Cost:** The copying member needs disk space for the entries of the copy's duration, and restores its state machine once more. A member whose link or disk is slower than the commits still cannot catch up.
