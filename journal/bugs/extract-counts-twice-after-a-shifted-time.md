# Open: an extract counts twice if 0.3.0 has also misread its time

- **Found by:** a model developer.
- **How it showed:** One of 11 layouts: a syslog header before `$edge $msec ...`. The old rows have no time, and other fields' values.
- **Cause:** No column of the old rows is comparable, and their file is gone.
- **Fix:** None. Omitting [the shifted columns](extract-counted-twice-after-shifted-fields.md) leaves nothing. A load without times intersects every later file, so refusing for that would stop the log for good. Reproducing the rows needs the old parser.
- **Test:** `TestExtractIsRefusedAlthoughAnEarlierReleaseHasStoredNoTime`, an expected failure.
- **Cost:** None.
- **Attempts:** There was no time to try a fix for the open case before release 0.5.0.
