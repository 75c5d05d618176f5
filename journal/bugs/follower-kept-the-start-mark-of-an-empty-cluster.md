# A follower that restarted before a restore omitted rotated files

- **Found by:** a model tester, on real processes.
- **How it showed:** The cluster was lost, and the follower restarted and waited. After the restore, 300 of 400 rows were stored, no gap was listed, and `loads --check` passed.
- **Cause:** On the empty cluster the follower recorded a first start, which omits the files that are already rotated. The restore replaced that mark, but the follower kept its copy.
- **Fix:** The follower reads the start mark whenever it reads its position, and submits its files again if the mark has changed.
- **Test:** "a follower that starts on the empty cluster stores the files that were rotated after the backup" in `TestScripts`.
- **Cost:** One more read of the catalog every 10 s for each followed log.
