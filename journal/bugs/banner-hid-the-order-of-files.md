# A banner hid the order of rotated files

- **Found by:** a model tester of the loader.
- **Symptom:** A file was left out as history because its predecessor had been compressed later.
- **Cause:** The first record, a comment, had no time, so the modification time decided alone.
- **Fix:** The times of the first rows are used.
- **Test:** `TestRestartStoresAFileWithABannerWhosePredecessorWasCompressedLater`
