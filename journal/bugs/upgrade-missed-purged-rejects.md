# The upgrade billed a partial month if its rejects were purged

- **Found by:** a model tester.
- **How it showed:** The sum was 19,000 instead of 30,000, with status 200.
- **Cause:** The upgrade read only the stored extents of the rejects table.
- **Fix:** A purge in the rejects table, or a load that counts rejects but has none stored, counts up to the highest cutoff before the upgrade.
- **Test:** `TestUpgradeBoundsTheTimesOfRejectsThatAreNoLongerStored`.
- **Cost:** One scan of the loads of each table with a retention, at the upgrade.
