# A repeated restore deleted the last intact copy of an extent

- **Found by:** A lead, which a model reproduced on a simulated cluster.
- **How it showed:** A restore fetched 8 extents and failed. The backup then lost their objects. The next attempt deleted 8 of the 16 copies, and failed on a missing object.
- **Cause:** An attempt [deleted the copies that it assigned elsewhere](failed-restore-filled-the-disks.md), and those that the worker had merged, before it knew that it could fetch them again.
- **Fix:** Both deletions first verify the extent's objects in the backup that is being restored.
- **Tests:** `TestRepeatedRestoreKeepsTheFetchedCopiesOfLostObjects`, `TestRepeatedRestoreKeepsAMergedCopyOfALostObject`.
- **Cost:** A repeated restore reads the objects of each such copy once more, and each worker that has one reads the manifest; not timed.
- **Unchanged:** The attempt still fails and names the object. The restore of another backup deletes the extents that it lacks.
