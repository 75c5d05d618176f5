# Column aliases failed on an earlier snapshot

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** `FROM t AS u(a, b, c, d)` got 400 if the last column was added after the snapshot.
- **Cause:** Only an undefined name made a later column visible.
- **Fix:** An excess of aliases does too.
- **Test:** `TestLaterColumnsChangeNoAnswerOfASnapshot`.
