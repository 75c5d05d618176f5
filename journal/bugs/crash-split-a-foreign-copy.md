# A crash between renames split a foreign copy

- **Found by:** A model that worked on [the quarantine of foreign copies](outdated-catalog-destroyed-correct-copies.md). A model tester later showed it with kills of real workers.
- **How it showed:** After a crash between the renames of two logs, the copy had 20 of 60 batches. No file was lost, but the operator had to rename them.
- **Cause:** Nothing recorded that the renamed files and the others were one copy, so the next quarantine gave those another number.
- **Fix:** The first file is renamed to `unverified.foreign<number>.pending.*`, then the others are renamed, and that file last, with a directory sync after each of the three steps. A start that finds such a file quarantines all files of the extent under its number, and the registration reinstates them if they match. The record is a file of the copy, so it needs no space, and the last rename removes it.
- **A failed first version:** After a rename error, the pending name outlived its copy. The next start then quarantined a later, appended copy of that extent, and overwrote the foreign log. So a repair, a quarantine and the creation of a log now remove `.pending` first, and fail if they cannot.
- **Tests:** `TestForeignCopyIsReinstatedWholeAfterACrashBetweenItsRenames`, and those of `store/foreign_renames_test.go`.
- **Cost:** One more rename and up to three more directory syncs per renamed copy, and one lookup in memory per new log or repair; not timed.
- **Regression:** A model tester of storage found that a failed directory sync split a copy too, as a failed rename did: the retry removed `.pending` and took the next number. A quarantine and a repair now first finish the pending renames, as a start does. With only the quarantine doing so, a repair after another registration deleted the remaining log. The test is `TestRepeatedQuarantineKeepsACopyUnderOneNumberAfterAnError`.
