# A misspelled parent in `--map` gave NULLs

- **Found by:** a model tester of the loader, as a lead; a model reproduced it.
- **How it showed:** `--ignore '*' --map size=respons.size` stored NULL in every record.
- **Cause:** The check searched the start of the file for the last key only.
- **Fix:** It parses those records, and requires the whole path.
- **Test:** `TestCheckMappedFieldsFollowsTheWholePath`.
- **Cost:** The start of a JSON file with `--map` is parsed twice.
