# A file that had lacked its table stayed listed after it was loaded

- **Found by:** a model tester. No release has the bug.
- **How it showed:** `loads --check` exited with 1 if the second command had another `--shard` or `--source`, if the file had only a header, or if a paused loader listed the failure late.
- **Cause:** [Every failure without a table was recorded](first-failed-file-was-not-listed.md), with tags that depend on the options of that command.
- **Fix:** A readable file that lacks only its table is not recorded, like any other mistake in a command. A damaged archive and an unterminated first record still are, and a paused loader can still list those late (`TestCorrectedArchiveIsNotListedAgainFromAnOutdatedMark`).
- **Test:** `TestScripts`, "a file that lacked only its table is not listed after it is loaded with other options" and the next scenario.
- **Cost:** As in 0.4.0, only the exit status of `ingest` reports such a file.
- **Attempts:** None is recorded for the paused loader.
