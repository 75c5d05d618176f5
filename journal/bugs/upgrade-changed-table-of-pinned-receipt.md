# A pinned receipt read another table after the upgrade

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** A name that `undrop --as` had moved on 0.2.0 meant the replaced table again.
- **Cause:** Names were resolved with the restorable drops of 0.2.0, but its renames are not recorded.
- **Fix:** Only such a rename lets two tables claim a name in one snapshot, so the later of them has it.
- **Test:** `TestRenameOfAnEarlierReleaseAppliesToAllSnapshots`.
