# A follower dropped the late lines of a file in `olddir`

- **Found by:** a model tester of the loader.
- **How it showed:** nginx logged a 10 s download to the rotated file after a reload. The line was never stored.
- **Cause:** A file without a usual rotated name was closed after 2 idle seconds.
- **Fix:** A file is not finished while a process has it open for writing. The two newest such files stay open, and their loads keep a tag by which a restart finds them.
- **Test:** `TestFollowerStoresLateLinesOfADisplacedFile`, `TestFollowerWaitsForTheWriterOfADeletedFile`.
- **Cost:** If the follower cannot see the writers, up to two deleted files keep their disk space for an hour.
