# A followed file that had left its log's names lost its partition

- **Found by:** the model that fixed the loader, while reading its code.
- **How it showed:** A file that was deleted or moved before its first commit got NULL in the column that its directory names.
- **Cause:** The partition came from the file's current path, which was then empty.
- **Fix:** The path at which the file was opened gives the partition.
- **Test:** `TestScripts`, "a file that has left its log's names keeps the partition of its directory"
- **Cost:** None.
