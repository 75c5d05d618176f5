# A follower skipped files of a busy log after ordinary rotations

- **Found by:** a model tester of the loader, with nginx at 1,000 requests per second.
- **How it showed:** Up to 8 of 30 files were gaps and stayed unread.
- **Cause:** The check for [a trimmed log](follower-doubled-the-tail-of-a-trimmed-log.md) accepted common records of one second after 32 varied rows of the new file. Those rows need not be common, so two views of one page in the second of the rotation sufficed.
- **Fix:** That part of the check is removed. The common records need two times.
- **Test:** `TestFollowerStoresABusyLogThatRepeatsOnePageViewAfterARotation`.
- **Cost:** A log that is trimmed to records of one second counts them twice (`TestFollowerSkipsABusyLogThatIsTrimmedToItsLastSecond`, an expected failure).
