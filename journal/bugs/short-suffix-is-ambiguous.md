# A short numeric suffix gives avoidable gaps (open)

- **Found by:** model testers of the loader.
- **How it shows:** A follower stops before its first record, and the log is filled and rotated to `access.log-0131`. The restart lists that file as a gap, although 0.2.0 loaded it. Conversely, a first follower lists another log, `access.log_8443`, if that has grown since a load without `--follow`.
- **Cause:** Such a name may be a rotated file or [another log](follower-loads-a-numbered-sibling-log.md), and no load of the follower shows which.
- **Why it is open:** A wrong guess bills another log's records with this follower's options, or omits lines without a gap. The mark's inode could decide for a renamed file, but not for a copy or an archive. That was not tried.
- **Test:** `TestFirstFileWithAShortDateSuffixIsLoadedAfterARestart` and `TestNumberedLogThatHasGrownSinceItsLoadIsNoGap`, expected failures.
