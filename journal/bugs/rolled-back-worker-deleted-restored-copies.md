# A worker that was rolled back to the end of a restore deleted intact copies

- **Found by:** A model tester of the operator's tools.
- **How it showed:** The directories were copied as soon as `restore` had returned. A worker that later started on its copy deleted all 8 extents. With both holders rolled back, no copy was left.
- **Cause:** The [check for rolled-back directories](rolled-back-directory-kept-foreign-copies.md) knew only that a restore was `pending`, not which attempt had written a copy. Also, if the directory's sync failed after the rename of that marker, a retry reported success without a sync, so a power loss could bring `pending` back.
- **Fix:** A restore records its attempt for each completed copy, and a registration names the attempt that finished. The worker keeps those copies. It renames the files of the others to `unverified.*`, because they may be foreign or intact, and the catalog repairs them. A retry syncs the marker.
- **Tests:** `TestRollbackToTheEndOfAnImportKeepsTheLastCopies`, `TestUnverifiedCopiesAreRenamedAndRemainIntact`, `TestRetryMakesTheImportMarkerDurable`, `TestSupersededRestoreChangesNoCopy`.
- **Cost:** Three more syncs and one temporary file per restored copy; not timed. Renamed files use disk space until [a repair](quarantined-files-blocked-the-repair.md) or the operator deletes them.
- **Rejected:** To undo the check, which brings wrong answers back. One attempt for the whole directory, which may still have copies of an earlier attempt while a later one runs. To let `restore` wait for the workers' reports, which does not cover a disk snapshot from before they arrive.
