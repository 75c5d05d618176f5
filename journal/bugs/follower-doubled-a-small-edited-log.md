# A follower doubled a small or old edited log

- **Found by:** a model tester of the loader.
- **Symptom:** After `sed -i 2d`, a log of 6 lines, or one that an earlier release had followed, was stored again.
- **Cause:** A follower required 10 sampled records, lest a banner count. Earlier loads have no sample.
- **Fix:** Two common valid records suffice in a small file. For a load without a sample, an equal first record with a time does.
- **Test:** `TestFollowerSkipsALogWithoutItsSecondLine` in `internal/ingest/loader`.
