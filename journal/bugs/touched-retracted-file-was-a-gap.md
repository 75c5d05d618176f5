# A retracted file with a new modification time is a false gap (open)

- **Found by:** a model tester of the loader.
- **How it showed:** After `touch` or `gzip -c`, a restart listed the file as a possible edit, and advised loading it.
- **Cause:** The [check for edited history](rotated-file-is-overwritten-in-place.md) ignores retracted loads.
- **Failed attempt:** Exempting a file with the fingerprint of a retracted load stored its records again after an edit, as a model tester showed (`TestEditedHistoryOfARetractedLoadIsNotStoredAgain`). That was reverted. A fix must compare the whole content.
- **Test:** `TestRetractedFileWithANewModificationTimeIsNoGap`, an expected failure.
