# A load failed if its table of rejects was dropped during a commit

- **Found by:** a model tester of request histories.
- **Symptom:** A follower exited in its first poll with `table "t_rejects" does not exist`.
- **Cause:** Only later polls retried that error.
- **Fix:** The batch of rejects is sent again, which creates the table.
- **Test:** `TestLoadOutlastsADropOfItsTableOfRejects`
