# A masked file was stored again beside its backup, or after a manual load

- **Found by:** A model tester of the loader.
- **How it showed:** 100 lines counted twice after `sed -i.bak`, and after `ingest` without `--follow` and `sed -i`.
- **Cause:** The backup counted as the load's file. A manual load dropped the [tag of the first rows](edit-of-every-record-was-stored-again.md).
- **Fix:** A name that extends the edited file's by anything but a rotation suffix does not count. A manual load keeps the stored tags, or computes them for its path without the rotation suffix.
- **Test:** `TestMaskedFileIsNotStoredAgainBesideItsBackup`, `TestMaskedFileIsNotStoredAgainAfterAManualLoad`
