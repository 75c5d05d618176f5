# After a recovery, values of a lost column appeared in the next one

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Status codes that were acknowledged after `recover` were summed as bytes.
- **Cause:** The worker's cache still had the lost column, and the next column got its ID.
- **Fix:** That of [the renamed table](batch-stored-in-renamed-table.md). [Column IDs are not issued again](lost-column-id-was-reused.md) either.
- **Test:** `TestCheckOpenAndCommitRefuseStaleDefinition`, `TestRecoveryIssuesNoLostColumnID`.
