# `cluster up` could fail right after it was killed

- **Found by:** a model tester.
- **Symptom:** 1 of 218 starts after a SIGKILL failed with "address already in use".
- **Cause:** The nodes exit after their launcher, whose lock is free by then.
- **Fix:** Reopening waits up to 10 s until the nodes' ports and directories are free.
- **Test:** `TestLocalClusterReopensWhileAKilledNodeStillExits`.
- **Cost:** A port that another program holds is reported 10 s later.
