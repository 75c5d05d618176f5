# A disk error made a restore keep the files of another backup

- **Found by:** A model tester of restores.
- **How it showed:** The restore of one backup failed. During that of another with the same extent IDs, a worker could not delete files for 2 s. The restore succeeded, and queries returned records of the first backup.
- **Cause:** The restore compared only the files that `ListFiles` returned with the backup. That omits a file that cannot be opened, and all files after a failed `Delete`, which removes the replica from memory. `Restore` then used them as its first source.
- **Fix:** `DeleteMismatchedCopy` uses the index of the directory. An unreadable file is a mismatch, and files without a replica are deleted, including the summary. The request fails until the deletion succeeds.
- **Test:** `TestRestoreReplacesFilesOfAnotherBackupAfterADiskError`.
- **Cost:** One more `unlink` call per restored copy; not timed.
