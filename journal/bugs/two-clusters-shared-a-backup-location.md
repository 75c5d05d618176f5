# Two clusters backed up to one location

- **Found by:** the journal and the documents.
- **How it showed:** A restore silently took the other cluster's backup.
- **Cause:** A backup did not check whose the location was.
- **Fix:** It fails, at its start and again before its manifest, unless the latest intact backup is its cluster's, or the one that its cluster was restored from.
- **Test:** `TestLocationTakesOnlyBackupsThatContinueItsLatest`.
- **Cost:** Once a restored cluster has backed up to the location, its source is refused there. Two first backups that write their manifests at the same moment can both pass.
