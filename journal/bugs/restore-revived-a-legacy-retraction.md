# After a rollback, a follower stored a file again that 0.2.0 had retracted

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After a restore or a recovery to a catalog from before the first follower of 0.3.0, 100 retracted records counted again, without a gap.
- **Cause:** The catalog builds the index of those retractions on request, and the rollback lost it. A running follower did not repeat the request, and the follower of a pipe never sent it. An import also kept the target's `LegacyRetractionsIndexedAt`, so a restore in place never built the index again.
- **Fix:** A follower requests the index before each new load for which it finds no such retraction. An import takes that field from the backup.
- **Test:** `TestFollowerFindsALegacyRetractionAfterTheLossOfTheIndex`, `TestFollowerOfAPipeFindsALegacyRetraction`, `TestRetractionsOfAnEarlierReleaseAreListedAgainAfterARestoreInPlace`.
- **Cost:** One more catalog write and read for each new followed file.
