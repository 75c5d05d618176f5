# After a restore, a follower lists a gap for files that it then stores

- **Found by:** a model tester of client histories.
- **How it showed:** A backup, six rotations, a restart of the follower and a restore left three gaps, although all 400 lines were stored once.
- **Cause:** The follower listed each rotated file whose load was absent, and nothing removed those gaps when it stored the files.
- **Partial fix:** It now lists [one gap for a rollback](restore-loses-late-lines-of-a-deleted-file.md), and removes it once every confirmed range is back.
- **Open:** The same run still ends with that one gap. The restarted follower does not know all loads of its predecessor, which may have stored a file that is now deleted, so removing the gap could hide a loss. [An attempt](restore-loses-late-lines-of-a-deleted-file.md) to trace those loads did hide one.
- **Test:** `TestRestoreFromBeforeARotationAndARestartIsNoGap`, an expected failure.
