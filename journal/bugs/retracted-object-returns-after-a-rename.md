# A retracted object was loaded again under a new key

- **Found by:** a model tester.
- **How it showed:** After a rename, the next listing stored its records again, without a notice.
- **Cause:** The catalog found a retracted load only by its ID, which has the key.
- **Fix:** The catalog indexes retracted objects by their content, also in the migration and in a restore. Such an object is refused and listed. A replaced load does not count, or [the copy of a replaced object](accepted-copy-was-lost-with-its-original.md) would be lost again; the tag of its successor tells the two apart.
  A model tester found that `--reread-retracted` skips such a copy once it is accepted, as it skips every accepted object. The refusal now says to retract the accepted load first (`checkRereadingOfAcceptedCopy`). Overriding the acceptance was not tried: the feed of loads does not tell such a copy from a stored object.
- **Test:** `TestRetractedObjectsAreIndexedWhenMigratedImportedOrRetracted`, and `checkRetractedObjectAfterRename` with its neighbors in package `bucket`.
- **Cost:** One key for each retracted object, and one more request for each new object; see [equal content](../equal-content.md#retracted-objects-and-line-terminators).
