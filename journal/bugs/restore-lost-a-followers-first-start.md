# A restore lost a follower's first start

- **Found by:** a model tester.
- **How it showed:** A backup predated a follower. After the restore, the restarted follower stored 400 of 600 rows, although all files were intact, and `loads --check` passed.
- **Cause:** The start mark was lost with the catalog, so the restart counted as the first start and omitted the rotated files.
- **Fix:** The catalog records the times of each restore and of its backup. The start mark records when its omitted files begin and were last renamed. If that period intersects a restore's, the follower lists a gap.
  A mark that was created beside the same table before the restore is known to be the first, and lists none.
  Loading the files instead was rejected, because another writer may have sent them. The modification time does not suffice, because an idle file can be stored and renamed after the backup without a write.
  The first version judged the follower's own mark before it had adopted the backup's, which listed a false gap.
  It also kept only the last restore. A second model tester restored to a temporary cluster, backed that up and restored again: 100 of 200 rows, and the check passed. A restore now appends to the list of its backup.
- **Test:** the scenarios of `testdata/restore.txt` that name a first start
- **Cost:** A log that is really first followed after such a backup has one harmless gap if its rotated files reach back before the restore. A follower that has omitted files reads its table once more every 10 s.
