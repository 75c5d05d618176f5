# A follower refused a file as an edit of its own concurrent load

- **Found by:** a model tester of the loader.
- **How it showed:** Beside a second loader, a follower listed a false gap for a rotated file, until its next attempt.
- **Cause:** The search for row tags found a load that had been committed after the loads of the fingerprint were listed and compared.
- **Fix:** Such a load is left to the conflict of the commit, after which the file is identified again.
- **Test:** `TestRotatedFileIsNoEditOfItsConcurrentLoad`.
