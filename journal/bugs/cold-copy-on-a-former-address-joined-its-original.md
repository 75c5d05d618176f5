# A cold copy on a former address joined its original

- **Found by:** a model tester of the first fix for moved coordinators.
- **How it showed:** The copy's members fenced two of the original's, and a `DROP TABLE` on the copy dropped the original's table. No release had this bug.
- **Cause:** They replaced the former address in their `--join` with the current one.
- **Fix:** A member [follows only moves after its own](../address-epochs.md#copies-spellings-and-listen-addresses).
- **Test:** `TestRandomColdCopiesLeaveTheirOriginalUnchanged`, `TestColdCopyStartsWithAFormerAddressOfItsOriginal`.
- **Cost:** A moved member needs a `--join` that has all earlier moves.
