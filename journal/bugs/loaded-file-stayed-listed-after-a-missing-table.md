# A file that had lacked its table stayed listed after it was loaded

- **Found by:** a model tester. No release has the bug.
- **How it showed:** `loads --check` exited with 1 if the second command had another `--shard` or `--source`, if the file had only a header, or if a paused loader listed the failure late.
- **Cause:** [Every failure without a table was recorded](first-failed-file-was-not-listed.md), with tags that depend on the options of that command.
- **First fix, replaced:** A readable file that lacked only its table was not recorded, so `loads --check` passed without it.
- **Fix:** Such a file has two more tags, of its path and of its first bytes, which depend on no option. A load that finds it by either and has its text clears it. So does an attempt that finds no record in the file, or lists it with a failure of its own, whose tags recognize more corrections.
  The listed load's ID now depends only on the failure, and its commit changes no existing load, so a late loader cannot list a cleared file again.
- **Test:** `TestScripts`, "a file that lacked only its table is not listed after it is loaded with other options" and the scenarios of files "that lacked" their table; `TestCorrectedArchiveIsNotListedAgainFromAnOutdatedMark`, `TestFileThatIsLoadedJustBeforeAnotherLoaderListsItIsNotListed`.
- **Second bug:** A model tester found that an object did not clear it, nor a followed pipe that had only a part of the text in its first pass. An object now adds the two tags to its search for an original. A followed pipe keeps each such failure until its load is as long as that text, and compares it once; a comparison in every pass would hash the whole pipe each time. It repeats the search while it has less than 4 KiB, since the tag of its first bytes changes until then. `TestFileThatLackedItsTableIsClearedByAFollowedPipeOrAnObject` shows both.
  That costs an object one more read of 4 KiB, and with `--as-new` or after an interruption the search that it used to skip. A followed pipe makes one more request for each identification, and for each commit within its first 4 KiB. A longer copy of a text below 4 KiB is still not found by an object or under another source, as for files.
- **Cost:** Each identification reads the first 4 KiB once more, and a file that fails or has no record costs one more request. A file that is converted or abandoned after such a failure stays listed until `loads --accept`. If two sources have failed with equal files, loading one clears both.
