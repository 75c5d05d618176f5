# A backup succeeded although a worker did not share the directory

- **Found by:** A model tester of the operator's tools.
- **How it showed:** A worker restarted without the mount, and a shared object was damaged. `backup` exited with 0, and `restore` failed on that object.
- **Cause:** The coordinator checked only that it saw the extent's index. The worker wrote the same files to its local disk, so the index had the name of the one from the previous backup. An extent that a worker found intact in a stale copy of the directory was not checked at all.
- **Fix:** Each request names the catalog chunk with the header, whose revision is unique to the backup. The worker checks that it sees that chunk, before and after the extent.
- **Failed attempt:** A failed check ended the backup. A model tester showed that one unmounted worker then stopped all backups, so the other copy now takes over. If both fail, the error takes 15 s.
- **Tests:** `TestBackupFailsIfAWorkerSeesAnotherDirectory`, `TestBackupUsesTheOtherCopyIfAWorkerSeesAnotherDirectory`.
- **Cost:** Two more `stat` or `HEAD` calls per extent; not timed.
