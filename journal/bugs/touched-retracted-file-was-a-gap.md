# A retracted file with a new modification time was a false gap

- **Found by:** a model tester of the loader.
- **How it showed:** After `touch` or `gzip -c`, a restart listed the file as a possible edit, and advised loading it.
- **Cause:** The [check for edited history](rotated-file-is-overwritten-in-place.md) ignored retracted loads.
- **Fix:** The file is no gap if a retracted load has all of its content.
- **Failed attempt:** Exempting a file with the fingerprint of a retracted load stored its records again after an edit, as a model tester showed (`TestEditedHistoryOfARetractedLoadIsNotStoredAgain`).
- **Test:** `TestRetractedFileWithANewModificationTimeIsNoGap`
- **Cost:** Each start reads such a file once.
