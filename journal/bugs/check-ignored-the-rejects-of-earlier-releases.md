# The check before billing ignored the rejects of releases before 0.4.0

- **Found by:** a model tester.
- **How it showed:** After an upgrade from 0.3.0, `loads --check` exited with 0 although a file had a quarantined record that nobody had reviewed.
- **Cause:** The check reads a count that commits maintain only since 0.4.0, and no migration filled it.
- **Fix:** The first command after the upgrade, or the restore of an earlier backup, counts the stored rejects of each load. Rejects without a source stay outside the check, and the upgrade guide says so.
- **Test:** `TestUpgradeCountsEachStoredRejectOnce`
- **Cost:** One pass over the batch history of the tables of rejects.
