# `export --output` replaced a symbolic link and the permissions

- **Found by:** a model tester of SQL and exports.
- **Symptom:** The link became a file and its target kept the old rows. The file had mode 0600, and its name could be lost in a power failure.
- **Cause:** A file from `os.CreateTemp` was renamed to the path as given, and the directory was not synchronized.
- **Fix:** Links are followed, an existing file's owner and mode are kept, a new file gets the umask, and the directory is synchronized.
- **Test:** `TestOutputFileKeepsLinksAndPermissions`. No test covers the synchronization.
