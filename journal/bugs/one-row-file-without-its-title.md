# A one-row CSV file counted twice without its title

- **Found by:** a model.
- **Symptom:** A file with a title and one short row was stored again under another name, once the title had been removed.
- **Cause:** The anchor of the header and the first row included the title, and one row is too little for the sample.
- **Fix:** A file with a title also stores an anchor without it, under a separate tag. Files with and without a title search for each other's tag. The existing tags are unchanged.
- **Test:** `TestCopyOfAOneRowFileWithoutItsTitleIsRefused`
- **Cost:** One more tag for a load with a title. An independent file with an equal header line and first row now needs `--as-new` also if only one of the two has a title.
- **Limit:** Files with two different titles stay independent, because the title may hold the date (`TestEqualSingleRowsUnderDifferentTitlesAreBothLoaded`). A load of an earlier release lacks the new tag.
