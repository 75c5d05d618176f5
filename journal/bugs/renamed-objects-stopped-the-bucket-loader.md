# Renaming over 1,000 objects stopped a bucket's loader at every start

- **Found by:** a model tester.
- **How it showed:** Exit status 1 with "more than 1000 objects have failed", and no later object was loaded.
- **Cause:** Refused copies counted toward a limit that is meant for a wrong option.
- **Fix:** They do not count.
- **Test:** `TestCopiesDoNotCountTowardTheLimitOfFailures`.
- **Cost:** Each copy is still listed, and downloaded every 10 minutes until it is accepted.
