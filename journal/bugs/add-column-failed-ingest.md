# Several ADD COLUMN statements made ingest exit

- **Found by:** a model tester of writes.
- **Symptom:** A large file got five conflicts in a row, and the command exited with 1.
- **Cause:** Only a change of the load reset the conflict count.
- **Fix:** A change of the table's definition resets it too.
- **Test:** `TestLoadOutlastsManyAddedColumns`
