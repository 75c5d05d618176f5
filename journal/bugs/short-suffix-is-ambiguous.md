# A short numeric suffix gives avoidable gaps (partly open)

- **Found by:** model testers of the loader.
- **How it shows:** A follower stops before its first record, and the log is filled and rotated to `access.log-0131`. The restart lists that file as a gap, although 0.2.0 loaded it. Conversely, a first follower lists another log, `access.log_8443`, if that has grown since a load without `--follow`.
- **Cause:** Such a name may be a rotated file or [another log](follower-loads-a-numbered-sibling-log.md), and no load of the follower shows which.
- **Fix:** A restart opens such a file if it has the inode and the birth time of the mark. Its load then proves the later names (`TestFirstFileWithAShortDateSuffixIsLoadedAfterARestart`).
- **Why the rest is open:** A wrong guess bills another log's records with this follower's options, or omits lines without a gap. Each expected failure has a counterpart with the same files and catalog that needs the opposite result:
  - `TestFirstCopyWithAShortDateSuffixIsLoadedAfterARestart` and `TestNumberedLogThatIsCreatedBeforeTheFirstRecordIsNotLoaded`;
  - `TestNumberedLogThatHasGrownSinceItsLoadIsNoGap` and `TestLogThatHasGrownBeforeItsRotationToASequenceNumberIsAGap`.
