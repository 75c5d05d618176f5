# An unrelated pipe cleared an incomplete load

- **Found by:** a model tester of the loader.
- **How it showed:** A followed pipe with one unterminated record listed an incomplete load. A pipe with other records removed it, leaving 199 of 200 records.
- **Cause:** The [load without records](dropped-last-line-of-a-pipe-was-not-listed.md) was identified by a name and an inode, which all pipes share.
- **Fix:** Its tags have the length and the hash of the pipe's text. A later pipe removes it if it begins with that text, and the text identifies it: it has the whole first row, or 64 bytes of it that include its time and differ from the next rows.
- **Test:** `TestOnlyAPipeWithTheDroppedRecordClearsItsIncompleteLoad`, `TestCompletePipeClearsTheIncompleteLoadOfItsTruncatedFirstRecord`, `TestCompletePipeClearsAFragmentThatIdentifiesIt`, `TestRepeatedPipeClearsItsFragment`, `TestUnrelatedPipeDoesNotClearAFragmentThatItShares`.
- **Cost:** One more catalog read whenever a pipe is identified.
- **Replaced attempt:** The load first had the fingerprint of its content. The complete pipe then did not remove it if the record was truncated, was in UTF-16, followed a banner or had been loaded before.
- **Limit:** [A shorter fragment](header-only-pipe-stays-incomplete.md) needs `loads --accept`.
