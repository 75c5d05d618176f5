# Independent files of Zipfian records were refused

- **Found by:** A model tester of the loader.
- **Symptom:** 4 of 150 independent CSV files with a Zipf exponent of 1.5 were refused as sharing records.
- **Cause:** A file counted as distinctive if its ten smallest record hashes were not repeated. Those are mostly rare records, whereas the windows that two files share by chance consist of frequent ones.
- **Fix:** Each window is judged by the frequencies of its own four records. It is evidence if each occurs once in the file, or if a file with these frequencies would have the window with a probability under 2^-24. A boundary tag needs that in both files. Files without a time that repeat records need ten common unique ones to count as sorted copies.
- **Test:** `TestIndependentFilesAndTheirExtensionsAreAllLoaded`. It passed with 25 seeds, or 16,000 loads; the test runs 2.
- **Cost:** A map of up to 4,096 counts per file. Two files of about ten records from a few dozen values, without a time, can still share most of them by chance, which nothing tells from an edit.
