# A concatenation of two loaded files counted as growth of the first

- **Found by:** A model tester of the loader.
- **Symptom:** After `a` and `b` were loaded, `cat a b > c; ingest c` stored the records of `b` again.
- **Cause:** Only a file that continued no load was compared with other loads.
- **Fix:** The records after the stored prefix are compared too: by digest with the loads that begin with the first of them, and by their own sample with all others. The next commit repeats the search through `absent_tags`. Sampling the whole file instead would refuse every later growth of a file that was loaded with `--as-new`.
- **Test:** `TestConcatenationOfLoadedFilesIsRefused`, `TestExtensionByAConcurrentlyLoadedFileIsRefused`, `TestConcatenationThatWasLoadedAsNewCanGrow`
- **Cost:** A grown file takes the searches of a new one, and a compressed one is decoded three more times. A follower does not compare what is appended to its file.
