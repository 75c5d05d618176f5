# A pinned receipt read another table after the upgrade

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** A name that `undrop --as` had moved on 0.2.0 meant the replaced table again.
- **Cause:** Names were resolved with the restorable drops of 0.2.0, but its renames are not recorded.
- **First fix:** Only an undrop of 0.2.0 lets two tables claim a name in one snapshot, so the later of them got it, as under 0.2.0. A query from before the rename then had another answer on the same snapshot.
- **Fix:** Such a name is refused in that snapshot, also after this release has purged the displaced table. No rule can choose rightly: with tables A and B, "A has the name and B replaces it" and "B has it, A replaces it, and B returns" store the same IDs, creations and drop.
- **Cost:** A receipt for that name and snapshot does not verify, although 0.2.0 verified those of the later table. Either table is readable there once `undrop --as` gives it a new name.
- **Test:** `TestNameThatAnEarlierReleaseMovedIsRefusedOnEarlierSnapshots`, `TestUndropOfAnEarlierReleaseKeepsTheSnapshotsBeforeTheOtherTable`.
