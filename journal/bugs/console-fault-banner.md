# The console's banner claimed more than it knew

- **Found by:** a model tester of the console.
- **How it showed:** "No data is at risk" showed for 2 s after all workers were killed. Without a quorum, the live coordinator was blamed.
- **Cause:** Workers that fail together are declared down at different times, and a timeout of the status was taken for one of the coordinator.
- **Fix:** Safety is claimed only 5 s after the last worker went down. After a failed status, `/healthz` tells whether the coordinator runs.
- **Test:** `TestWarningClaimsOnlyWhatIsKnown`.
- **Cost:** None.
