# A nearly whole copy cleared a failed load

- **Found by:** a model, from the code.
- **Symptom:** A copy with 980 of 1,000 records took the failed file off the list.
- **Cause:** Nine of ten sampled hashes sufficed, since one could be the bad record.
- **Fix:** A failed load stores the count and the sample of its valid records. A file of another name must have as many, and all of the sample.
- **Test:** `TestNearlyWholeCopyOfAFailedFileLeavesItIncomplete`, `TestCopyWithoutTheBadRecordsClearsItsFailedLoad`
- **Cost:** A file that fails is parsed once more.
