# A backup did not wait for the other copy

- **Found by:** A model tester of the core.
- **How it showed:** One holder lacked the mount, and the other was down for 25 s. The backup failed after 15 s instead of waiting 5 minutes.
- **Cause:** The first holder's disk error selected the short timeout.
- **Fix:** A missing copy selects the long timeout, and the error names its extent. A holder that returns gets 4 rounds.
- **Test:** `TestBackupWaitsForTheOtherCopyIfAWorkerSeesAnotherDirectory`.
- **Cost:** While a holder is down, a location that fails for all workers is reported after 5 minutes, not 15 s.
- **Failed attempt:** With only the longer timeout, the backup failed if the first round after the return chose the unmounted holder.
