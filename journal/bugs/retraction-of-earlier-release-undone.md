# A follower stores a file again that an earlier release retracted

- **Found by:** a model tester of the loader.
- **Symptom:** After the upgrade, a follower stored the retracted `access.log.1` again. Release 0.2.0 does so at any restart.
- **Cause:** Those releases deleted the load with its length and digest.
- **Fix:** None. The changelog has an upgrade step.
- **Test:** `TestFollowerSkipsAFileThatAnEarlierReleaseRetracted`
- **Rejected designs:** Neither was built. The extents' histories keep the load ID, but that is a hash of the first record alone: a follower would skip corrected copies, and every file of a log with a banner. Leaving out each file without a load that is older than the open loads would not cover the live file, and would lose lines without a gap where the times mislead.
