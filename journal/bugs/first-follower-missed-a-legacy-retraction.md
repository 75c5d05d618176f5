# The first follower after an upgrade missed a retraction of 0.2.0

- **Found by:** a model tester of the loader.
- **How it showed:** It left out the file that was rotated after the retracted one, without a gap.
- **Cause:** The catalog indexes those retractions at the first update of a mark, which came after the follower had chosen its history.
- **Fix:** A follower with rotated files first sends an update without effect.
- **Test:** `TestFirstFollowerAfterAnUpgradeFindsALegacyRetraction`.
- **Cost:** One catalog write per start.
