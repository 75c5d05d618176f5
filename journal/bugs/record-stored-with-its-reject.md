# A record was both stored and quarantined

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** `ADD COLUMN` during one request made records valid that were already in the table of rejects.
- **Cause:** Rejects were visible before their batch was committed, and the body was then parsed again.
- **Fix:** Each attempt stores its rejects as a hidden batch, as a load does. The commit of the records names that batch and reveals it.
- **Test:** `TestOnlyTheRejectsOfTheCommittedAttemptAreVisible/fewer_rejects`.
- **Failed attempt:** Storing only the rejects that earlier attempts lack could not take one back.
- **Cost:** A failed attempt's rejects stay on disk until they expire. Their extent's catalog record lists them.
