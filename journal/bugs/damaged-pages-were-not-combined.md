# Two copies with different bad pages were not repaired

- **Found by:** the journal and the documents.
- **How it showed:** One flipped bit in each copy of a segment left the extent unavailable.
- **Cause:** Repair took a segment whole or not at all. The planner also added no target unless a copy was complete, so damaged copies on full disks stayed so.
- **Fix:** A target replaces the bad blocks of its file with those of another copy. A page may also come from another build of the same batches, if it has the checksum that the local build expects. A damaged copy that cannot be repaired in place counts as a source.
- **Test:** `TestCopiesOfOneBuildRepairEachOtherPageByPage`, `TestSeparateBuildsOfTheSameBatchesRepairEachOtherPageByPage`, `TestDamagedCopiesOnFullDisksServeANewTarget`.
- **Cost:** None. Segments with different boundaries share no pages, so they still combine only batch by batch.
