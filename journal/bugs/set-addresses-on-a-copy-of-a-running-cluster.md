# `set-addresses` on a copy of a running cluster took its workers

- **Found by:** a model developer, while fixing the same loss for an original that answers. No release had this bug.
- **How it showed:** The command on a copy of the coordinators succeeded while the original was down or unreachable, and the workers committed to the copy. On real processes, the copy had 46 batches, and the original's workers did not return to it after a restart.
- **Cause:** The copy was made while the workers ran, so it had their process IDs. To the command, it was a move of all coordinators from machines that are down.
- **Fix:** The worker decides, from [two recorded positions](../address-epochs.md#a-copy-of-running-coordinators): the last entry that its leader has applied, and the end of the log with which a coordinator left its address.
- **Test:** `TestCopyOfARunningClusterGetsNoCommitAfterSetAddresses`.
- **Cost:** About 20 bytes in each heartbeat's reply. After a move of all coordinators at once, a worker changes no earlier than 5 s after its first unanswered heartbeat.
