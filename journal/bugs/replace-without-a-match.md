# `--replace` loaded a corrected file beside the original

- **Found by:** a model tester of the loader.
- **How it showed:** A CSV with short records, saved with CRLF under another name, was counted twice.
- **Cause:** The fingerprint covered the header's line terminator, and the tag of a short record the file's name. `--replace` without a match loaded the file as new.
- **Fix:** A further tag covers the header and the first record without delimiters, and the [sample](edited-file-counted-twice.md) covers the rest. `--replace` without a match fails.
- **Test:** `TestCopyIsRecognizedByAllOfItsRecords`, `TestReplaceFailsWithoutALoadToReplace`.
- **Cost:** A script can no longer pass `--replace` for new files.
