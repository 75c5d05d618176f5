# A regular expression with a repeat count timed out

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** `regexp_match` with `^(.{0,200})` exceeded 30 s on 45,000 user agents.
- **Cause:** One text needed more deterministic states than the cache held, so each text built them again.
- **Fix:** A pattern that starts with `^` needs no backward search, and the cache grows with the pattern.
- **Test:** `TestRepeatCountsReuseTheirStates`
- **Costs:** A large pattern may cache 8 MiB instead of 512 KiB.
