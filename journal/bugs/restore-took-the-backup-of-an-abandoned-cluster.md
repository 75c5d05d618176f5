# A restore took the older backup of an abandoned cluster

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Under 0.2.0, a restored cluster backed up once to its source's location. A restore took that backup instead of the source's later ones.
- **Cause:** [Ordering by snapshot ID](restore-took-an-older-backup.md) compared the IDs of different clusters.
- **Fix:** The last name selects the cluster, and the highest ID its backup. A new name sorts after those of earlier snapshots.
- **Test:** `TestLatestBackupIsOfTheClusterThatWroteLast`.
- **Cost:** Manifests with higher IDs than the last one are read too. If one is damaged, a restore needs `--snapshot`.
