# A corrected file left its failed load incomplete

- **Found by:** a model tester of the loader.
- **Symptom:** After 80% of the records were corrected in place and loaded, the failed load stayed listed.
- **Cause:** Clearing it needed most of the sample to be unchanged.
- **Fix:** The same name and an equal anchor suffice.
- **Test:** `TestFileWithMostRecordsCorrectedInPlaceClearsItsFailedLoad`
