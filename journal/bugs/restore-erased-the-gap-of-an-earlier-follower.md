# A restore erased a gap that an earlier follower had listed

- **Found by:** A model tester of the loader.
- **How it showed:** After a restore, a restart of the follower and a second restore, 50 lines were missing without a gap.
- **Cause:** A gap had no tag of its log, so only the process that had listed it knew it.
- **Fix:** A gap has such a tag, and a follower records the listed ones at its start.
- **Test:** `TestGapOfAnEarlierFollowerIsListedAgainAfterARestore`
- **Cost:** One tag per gap. The gaps of earlier releases have none.
