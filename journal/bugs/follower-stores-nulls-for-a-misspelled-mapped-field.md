# A follower stores NULLs for a misspelled `--map` field

- **Found by:** a model tester of the loader.
- **How it showed:** With `--map bytes=sise --ignore '*'`, a finished JSON pipe without a last line terminator stored 99 records with NULL. A pipe that stayed open and a followed file stored all 100, without a notice.
- **Cause:** Mapped fields are checked only in a final view. The [pass before the final one](truncated-pipe-lost-its-last-chunk.md) discarded that error if the pipe ended within a line, which was a regression.
- **Fix:** That pass is omitted if the head of a JSON pipe is refused and nothing is stored yet.
- **Test:** `TestFinishedPipeWithAMisspelledMappedFieldIsRefused`.
- **Open:** A followed file or a pipe that stays open (`TestFollowerStoresNoNullForAMisspelledMappedField`, an expected failure). No fix was built, because two inputs are indistinguishable at the first commit: `TestFollowerStoresRecordsBeforeTheFirstWithAMappedField` has the same options and first record, and its field is only optional. A refusal or a delay would stop that log.
- **Later:** Fixed in 0.4.0 by [declaring an optional field](../field-grammars.md#a-misspelled---map) with `--ignore COLUMN`.
