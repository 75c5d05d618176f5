# A cached dashboard caused nearly continuous scans

- **Found by:** a model reviewer, who read the code.
- **How it showed:** On the virtual clock, a cached query whose warm-up takes 5 s was repeated on its second copy 12 times in two minutes.
- **Cause:** The pause after a warm-up was 100 times the query's duration, which the cache had shortened. A warm-up uses no cache.
- **Fix:** Cached queries have warm-ups of their own, whose pause is 100 times the warm-up's duration.
- **Test:** `TestWarmupOfACachedQueryPausesByItsOwnDuration`.
- **Cost:** The second copies of a cached query whose warm-up takes over 50 ms are warmed less often.
