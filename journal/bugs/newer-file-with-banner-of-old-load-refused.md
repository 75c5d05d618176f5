# A newer file with the banner of a load of 0.2.0 is refused

- **Found by:** a model tester of the loader.
- **Symptom:** After the upgrade, each day's log needs `--as-new` if it begins with the same comment as an old load.
- **Cause:** That load has no sample, so nothing tells another file from an edited copy.
- **Fix:** None. Loading the old file again gives its load a sample.
- **Failed attempt:** The load was ignored if each row of the file was newer than its newest record. The catalog caps that time at each commit, and a cap before the last commit cannot be detected, so an overlapping export counted twice. The change was reverted.
- **Test:** `TestNewerFileWithTheBannerOfALoadOfRelease020IsLoaded` (expected failure), `TestOverlapWithALoadOfRelease020IsRefusedDespiteACappedNewestTime`
