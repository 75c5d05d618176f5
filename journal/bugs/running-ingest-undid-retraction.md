# A running ingest undid the retraction of its load

- **Found by:** a model tester of the loader.
- **Symptom:** The command stored the file again under a new ID, and exited with 0.
- **Cause:** It identified the file again after any conflict.
- **Fix:** After a conflict it fails if its own load is retracted or replaced.
- **Test:** `TestRunningLoaderStopsAtTheRetractionOfItsLoad`
- **Cost:** One catalog read per conflict.
