# A request that panicked could keep a lock

- **Found by:** A model tester of SQL, the PostgreSQL port and the console.
- **Symptom:** Found by reading: later users of the lock would wait forever.
- **Cause:** Some critical sections unlocked without `defer`.
- **Fix:** Those of scans, admission, memory reservations, acquiring parts, page writes and transfer slots defer it. Other short sections of bookkeeping, as in the CPU scheduler and the store, are unchanged; no panic is known there.
- **Test:** `TestPanicReleasesTheLockOfTotals`
- **Costs:** None.
