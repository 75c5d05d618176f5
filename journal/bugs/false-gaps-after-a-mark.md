# A follower listed gaps although nothing was missing, and one gap was overwritten

- **Found by:** a model tester of the loader.
- **Symptom:** `access-2.log` and its rotated files were gaps of `access.log`. So were an empty log that was compressed into `olddir`, and an older file there with late lines. With a common banner, the first commit of another log erased a gap.
- **Cause:** The scan after a mark took any name with a number for the log's, and knew only the files beside the log. A gap took the ID that the other file was about to use.
- **Fix:** A file with a follower or with rotated files of its own is another log, and a gap ends when a follower loads its file. Only the marked content, or an archive with the log's own name, satisfies a mark. Gaps have their own IDs.
- **Test:** `TestLogWithANumberInItsNameIsNoGapOfAnother`, `TestGapOutlastsAConcurrentFirstCommitWithTheSameBanner`, `TestFollowerAgreesWithTheRotationModel`
