# A follower that stopped before its first commit left out a rotated file

- **Found by:** the journal and the documents.
- **How it showed:** The restart looked like a first start, took the file for history and listed no gap.
- **Cause:** The follower's only state was a tag on a load, and there was no load yet.
- **Fix:** The follower stores a mark at its start, and deletes it once it has a load. A restart loads the later files that have usual names, and lists the others as gaps. The mark is no load, because the table may not exist yet, and creating that for an empty file would guess its columns. The first version compared the mark with a directory listing from before an outage, and listed false gaps.
- **Test:** `TestFollowerStoppedBeforeItsFirstCommitStoresTheRotatedFileOrListsAGap`, `TestFirstFollowerMarkStaysUntilItIsDeleted`.
- **Cost:** Two catalog commands per start. A follower that never reaches the cluster cannot leave a mark, and exits with 1 when it is stopped.
