# The position of a later column failed on an earlier snapshot

- **Found by:** a model tester of writes and snapshots.
- **Symptom:** `SELECT * FROM t ORDER BY 2` got 400 if the second column was added after the snapshot.
- **Cause:** Only an undefined name or an excess of aliases made a later column visible.
- **Fix:** An undefined position does too, as does the column count of a set operation or a subquery.
- **Test:** `TestStatementSeesALaterColumnThatItNeedsByPosition`.
