# A follower stores a file again that an earlier release retracted

- **Found by:** a model tester of the loader.
- **Symptom:** After the upgrade, a follower stored the retracted `access.log.1` again. Release 0.2.0 does so at any restart.
- **Cause:** Those releases deleted the load with its length and digest.
- **Fix:** The extents' histories keep the load's ID, which is a hash of the first record. The first follower's mark after the upgrade lists those IDs among the retracted loads. A follower skips a new file with such a record, and lists a gap, because it may be a corrected or longer copy.
- **Test:** `TestFollowerSkipsAFileThatAnEarlierReleaseRetracted`, `TestFollowerMarkListsTheRetractionsOfAnEarlierRelease`, `TestRotatedFileThatAnEarlierReleaseRetractedIsAGap`
- **Cost:** That one command reads the histories of all extents with a retraction. A follower makes one more lookup per new file.
- **Limit:** The hash of a banner, or of a record without a time, may be that of every file of the log, so it is ignored (`TestFollowerSkipsAFileWithABannerThatAnEarlierReleaseRetracted`). The changelog has an upgrade step.
- **Rejected design:** Leaving out each file without a load that is older than the open loads would not cover the live file, and would lose lines without a gap where the times mislead.
