# A false gap followed the replacement of a followed file

- **Found by:** a model tester of the loader.
- **Symptom:** After an edit, `--replace` and a rotation, all records were stored but a gap was listed.
- **Cause:** The follower still had the deleted original open, and refused it as an edited copy of its replacement.
- **Fix:** A rotated file whose records were all stored and then retracted is left alone.
- **Test:** `TestReplacedOriginalOfAFollowedFileIsNoGap` in `internal/ingest/loader`.
