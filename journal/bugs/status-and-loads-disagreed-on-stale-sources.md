# `status` and `loads --check` each missed a stale source

- **Found by:** a model tester.
- **How it showed:** `loads` passed after a load without a record time, and `status` after the retraction of the newest load.
- **Cause:** There were two computations. One fell back to the commit time for each load, and the other only ever raised a source's time.
- **Fix:** Both read one summary, from an index of each source's current loads. A time in the future, which `reset-time` can leave, no longer counts as fresh.
- **Test:** `TestLoadsAndStatusAgreeOnAStaleSource`, `TestFreshnessOfASourceIsThatOfItsCurrentLoads`, `TestSourcesOfFormatVersion4AreIndexedWhenMigratedOrImported`
- **Cost:** One catalog key for each load. Applying a load's commit takes 20 to 21 µs instead of 16 to 17.
