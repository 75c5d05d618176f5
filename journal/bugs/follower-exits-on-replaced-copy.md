# A follower exited after its log was replaced by a longer copy

- **Found by:** a model tester of the loader.
- **How it showed:** A minute after an update by rename, it failed on a line that was whole and stored.
- **Cause:** The old copy counted as finished, and its cut last line was parsed at a stale offset.
- **Fix:** A copy is identified again once another has advanced its load. Its cut line never counts while the live file has the same load, and the idle minute starts at the rotation.
- **Test:** `TestFollowerIgnoresTheCutLineOfAReplacedCopy`.
- **Cost:** None.
