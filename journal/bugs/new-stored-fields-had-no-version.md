# Release 0.2.0 accepted a worker directory that it misread

- **Found by:** a model, from the changelog.
- **Symptom:** Release 0.2.0 opened a directory with a `generation-*` file, ignored the file, and so could rejoin coordinators that a recovery had replaced.
- **Cause:** That file, and the fields that a receipt needs for its replay, were added without a new format version.
- **Fix:** Both formats have version 2. A worker renames its `member-v1-*` file when it first registers. The tags and options of loads need no version of their own: they are part of the catalog state, whose version 3 release 0.2.0 refuses.
- **Test:** `TestDirectoryOfAnEarlierVersionIsUpgradedAndALaterOneIsRefused`; `test/compatibility` reads the directories and receipts of version 1.
