# A follower exited on a drop during its first poll

- **Found by:** a model tester of the loader.
- **Symptom:** A follower exited with "table does not exist" if `DROP TABLE` fell within its first poll. After a later drop it waits.
- **Cause:** Every `not_found` of the first poll ended the command, also that of a table that had just existed.
- **Fix:** A missing table is retried in every poll. A missing route still ends the first.
- **Test:** `TestFollowerWaitsForATableThatIsDroppedDuringItsFirstPoll` in `internal/ingest/loader` drops the table before each call of that poll in turn.
