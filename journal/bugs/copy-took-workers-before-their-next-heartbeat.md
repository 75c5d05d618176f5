# An outdated copy of the coordinators took the workers, and `set-addresses` advised the loss

- **Found by:** a model tester, on real processes, in the unreleased [check of a copy's log](../address-epochs.md#a-copy-of-running-coordinators).
- **How it showed:** The coordinators were copied, acknowledged one more batch, and were killed at once. `set-addresses` on the copy succeeded, without that batch. When the workers did refuse, the command advised a restart with the new `--join`, after which 9 of 28 batches remained.
- **Cause:** Only heartbeats advanced a worker's position. The command had one remedy for every refusal, and a restart clears the position.
- **Fix:** Each reply that acknowledges a commit carries the leader's applied position. That alone failed the command, but the two other workers still followed the copy, so the leader now probes all workers first, and one refusal holds back the others. The refusal has its own error code, for which the command advises moving the current directories, and names the loss.
- **Test:** `TestSetAddressesRefusesACopyThatLacksTheLastAcknowledgedCommit`.
- **Cost:** Four varints in each such reply, and one more acquisition of the node's mutex. The time was not measured. After a confirmed move, each announcement takes two calls, and a silent worker delays it by 1 s.
- **Not covered:** A restarted worker, which has [its own fix](restarted-worker-followed-an-outdated-copy.md).
