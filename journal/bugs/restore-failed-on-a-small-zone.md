# A restore failed if one zone could not hold a copy of everything

- **Found by:** A model tester of the operator's tools.
- **How it showed:** Four workers were in one zone and one in another. Every restore failed with "too little free space", although two copies took half of the total capacity.
- **Cause:** A worker refuses downloads before it counts as full, so it stayed in every pair, and each failed copy returned to it.
- **Fix:** A worker reports a lack of space with its own error code. The coordinator records the smallest extent that each worker has refused, and gives those of at least that size to another worker, in the other copy's zone if need be. If all have refused, it retries them for 15 s.
- **Rejected:** To do so after any `disk_unavailable`, since one error of the location would then [put both copies in one zone](restore-chose-one-zone.md).
- **Test:** `TestRestoreUsesOneZoneForTheCopiesThatDoNotFitTheOther`.
- **Cost:** A refusal no longer ends the worker's queue, because it may already have the next extent. So each moved copy costs one refused call. This fix alone [filled the small disk](restore-filled-a-small-disk.md), so a plan by disk size now precedes it.
