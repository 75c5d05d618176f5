# A retracted file with a new modification time was a false gap

- **Found by:** a model tester of the loader.
- **How it showed:** After `touch` or `gzip -c`, a restart listed the file as a possible edit, and advised loading it.
- **Cause:** The [check for edited history](rotated-file-is-overwritten-in-place.md) ignored retracted loads.
- **Fix:** It leaves a file that matches a retracted load to the comparison of their content.
- **Test:** `TestRetractedFileWithANewModificationTimeIsNoGap`.
- **Cost:** One catalog read per rotated file without a load.
