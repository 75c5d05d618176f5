# `--replace` retracted the lines that a follower stored while it ran

- **Found by:** a model tester of the loader.
- **How it showed:** A follower committed 500 lines during `ingest --replace`, and the log was rotated. The table had 1,500,100 of 1,500,600 rows, and nothing was listed. Release 0.2.0 had all rows, because its follower stored a retracted file again.
- **Cause:** The swap required only that the replaced load exists.
- **Fix:** The swap has the condition `max_replaced_offset`: the offset at which the loader compared the load, or the end of the replacement if the file has the load's content. The catalog also defers a batch of the replaced load that follows the swap in one group. If the load is further, the loader commits its last chunk as incomplete, reads the appended lines and tries again. If the file is a copy that lacks them, the command fails and the replacement stays listed.
- **Test:** `TestReplacementKeepsTheLinesThatAFollowerStoresMeanwhile`, `TestReplacementByACopyFailsIfTheLoadAdvancesMeanwhile`, `TestSwapChecksTheOffsetOfTheReplacedLoad`.
- **Cost:** A new field in the load range, and one more hash of the file per replacement. A copy cannot replace a load while a follower advances it.

A replacement by a copy also fails if the follower could have stored the later lines again (`TestReplacementByACopyOfALogThatStaysLiveSucceeds`, an expected failure). The command cannot know whether a rotation will prevent that.
