# A follower lost a short file with a banner

- **Found by:** a model tester of the loader.
- **Symptom:** Five records after a file of 200,000 were skipped as an older copy, without a gap.
- **Cause:** The file ended before the load's first checkpoint after the banner.
- **Fix:** A load stores the hash of its content up to its first row. For a load without it, the finished file is a gap.
- **Test:** `TestShortFileWithTheBannerOfALongLoadIsStoredOrAGap`
