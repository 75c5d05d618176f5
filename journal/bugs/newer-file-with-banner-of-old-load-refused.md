# A newer file with the banner of a load of 0.2.0 was refused

- **Found by:** a model tester of the loader.
- **Symptom:** After the upgrade, each day's log needed `--as-new` if it began with the same comment as an old load.
- **Cause:** That load has no sample, so nothing told another file from an edited copy.
- **Fix:** The load is ignored if each row of the file is newer than its newest record, and both have the same field options. The first row alone proves nothing, because an export may have the newest rows first.
- **Limit:** A file that is not strictly newer still needs `--as-new`, as does any file with the banner of a load of 0.1.0, which has no time. Loading the old file again gives its load a sample. A copy whose times were all moved past the load's counts twice, as it does with a sample.
- **Test:** `TestFileWithTheBannerOfALoadOfRelease020IsLoadedIfAllItsRowsAreNewer`, `TestFileWithTheBannerOfALoadOfRelease020IsRefusedIfTheTimesProveNothing`, `TestNewerFileWithTheBannerOfALoadOfRelease020IsRefusedIfARowHasNoTime`
- **Cost:** Such a file is parsed once more, on one core.
