# An interrupted first `cluster up` never started again

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After Ctrl-C near the end of `init`, each later start failed with "already belongs to cluster".
- **Cause:** `init` had taken effect but was not recorded, and it refuses members with state.
- **Fix:** The start continues if the coordinators become ready although `init` has failed.
- **Test:** `TestLocalClusterReopensIfItsInitWasNotRecorded`.
