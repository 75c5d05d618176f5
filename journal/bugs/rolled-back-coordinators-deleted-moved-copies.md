# Workers deleted the only copies after the coordinators' directories were put back

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An extent moved after the directories had been copied. Its new holders deleted it at their start.
- **Cause:** Without a recovery, a worker deleted unlisted extents at once.
- **Fix:** A worker offers every unlisted extent. The catalog takes the copy unless two holders have compared their disks with this leader's assignments.
- **Test:** `TestRolledBackCoordinatorsFindTheCopiesThatMovedSince`.
- **Cost:** One commit per 4,000 unlisted extents. A surplus copy may be verified before it is deleted.
