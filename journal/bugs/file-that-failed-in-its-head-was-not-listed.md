# A file that failed before its first record was not listed

- **Found by:** a model tester.
- **How it showed:** A truncated archive or a bad first line stored nothing, and the check passed.
- **Cause:** A failed attempt needed the fingerprint of the first record.
- **Fix:** Such a file is listed by its path, with hashes of the parts that an intact copy keeps. That includes a follower and a pipe.
- **Test:** `TestScripts`, "a file that fails before its first record is listed until an intact copy is loaded" and the three scenarios after it.
- **Cost:** A stray file among the arguments stays listed until it is accepted. Nothing is listed while the table does not exist.
