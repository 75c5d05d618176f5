# One click on Run stored an INSERT twice

- **Found by:** a model tester of the fixes for requests' outcomes.
- **How it showed:** A proxy closed a connection before the reply. Chromium sent the POST again by itself, and the console reported one success.
- **Cause:** The console sent no request ID.
- **Fix:** Each run has a random `Shardstat-Request-Id`. It sends no request time, since a browser's clock may be wrong.
- **Test:** `TestResentInsertIsStoredOnceWhileItsTokenIsLocked`.
- **Cost:** An `INSERT` from the console takes the two more commits of any `INSERT` with an ID.
