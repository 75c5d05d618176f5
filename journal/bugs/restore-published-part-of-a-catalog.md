# A restore that outlived a recovery published part of the catalog

- **Found by:** a model tester.
- **How it showed:** The restore answered 200 with 17 of 40 views and without idempotency keys. Thirty retries were stored again, which doubled the bill.
- **Cause:** `recover` chose a log that had the start of the attempt, but not all of its acknowledged commands. The paused job went on, and nothing counted them.
- **Fix:** The commands of an attempt are numbered, the clearing ones too. One that does not follow its predecessor fails, and the cluster stays closed.
- **Test:** `TestRestoreFailsAfterALostStep`, `TestRestoreThatOutlivesARecoveryFails`.
- **Cost:** One number in each command. The operator runs the restore again.
