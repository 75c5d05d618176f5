# A shorter copy of a reloaded log got a false gap

- **Found by:** A model tester of the loader.
- **Symptom:** After a retraction and a reload, or `--replace`, a follower listed a gap for each shorter copy of the log (logrotate's `copy` and `copytruncate`, a mirror), although every line was stored.
- **Cause:** The copy ended between two checkpoints of the current load, so the retracted load was its best match.
- **Fix:** The retraction is ignored if the copy agrees with a current load at a checkpoint at or after the retracted load's end, or if [a longer file proves](unverified-mirror-version-gets-false-gap.md) it to be a prefix of that load.
- **Test:** `TestShorterCopyOfAReloadedLogIsAGapOnlyWithoutAVerifiedReload`, `TestCopyThatEndsRightAfterTheRetractedPartOfAReloadedLogIsNoGap`, `TestArchiveThatEndsRightAfterTheRetractedPartIsNoGapAfterARestart`
- **Cost:** One more pass over a file that extends a retracted load.
- **Limit:** Without a longer file, a copy that ends before that checkpoint is still a gap. The current load may be a corrected file that lacks the copy's later lines, so accepting the copy could hide a loss.
