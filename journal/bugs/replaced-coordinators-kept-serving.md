# Coordinators that a recovery had replaced kept answering

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Two unreachable coordinators were replaced at other addresses. They returned, kept their quorum, and answered with 1 record of 10. A worker with the old `--join` committed batches there.
- **Cause:** A member learned of a newer generation only from a message that it received, and the new group sent none to the old addresses. Workers did not know generations.
- **Fix:** The reply to a Raft message names the newer generation. Workers store it, send it with each call to the leader, and refuse the queries of an older one. A leader asks one down worker a second for its generation. A member that learns of a newer one leaves Raft.
- **Test:** `TestOldQuorumStopsWhenARecoveredMemberRefusesIt`, and `generation_test.go` in `internal/server/worker`.
- **Cost:** About 2 bytes per call to the leader, and 20 to 30 after a recovery. Old coordinators and workers that are cut off from every recovered node cannot learn of the recovery.
