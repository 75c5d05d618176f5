# A file that had lacked its table stayed listed after it was loaded

- **Found by:** a model tester. No release has the bug.
- **How it showed:** `loads --check` exited with 1 if the second command had another `--shard` or `--source`, if the file had only a header, or if a paused loader listed the failure late.
- **Cause:** [Every failure without a table was recorded](first-failed-file-was-not-listed.md), with tags that depend on the options of that command.
- **First fix, replaced:** A readable file that lacked only its table was not recorded, so `loads --check` passed without it.
- **Fix:** Such a file has two more tags, of its path and of its first bytes, which depend on no option. A load that finds it by either and has its text clears it. So does an attempt that finds no record in the file, or lists it with a failure of its own, whose tags recognize more corrections.
  The listed load's ID now depends only on the failure, and its commit changes no existing load, so a late loader cannot list a cleared file again.
- **Test:** `TestScripts`, "a file that lacked only its table is not listed after it is loaded with other options" and the scenarios of files "that lacked" their table; `TestCorrectedArchiveIsNotListedAgainFromAnOutdatedMark`, `TestFileThatIsLoadedJustBeforeAnotherLoaderListsItIsNotListed`.
- **Open:** A model tester found that an object does not clear it, nor a followed pipe that has only a part of the text at its identification (`TestFileThatLackedItsTableIsClearedByAFollowedPipeOrAnObject`). The fix has caused that, and stays because a false report is safer than a false pass. There was no time for an attempt.
- **Cost:** Each identification reads the first 4 KiB once more, and a file that fails or has no record costs one more request. A file that is converted or abandoned after such a failure stays listed until `loads --accept`. If two sources have failed with equal files, loading one clears both.
