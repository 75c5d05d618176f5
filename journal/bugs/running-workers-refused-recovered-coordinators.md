# Running workers refused recovered coordinators at new addresses

- **Found by:** a model tester, on real processes.
- **How it showed:** After `recover --accept-data-loss` on new machines, `set-addresses` always reported an outdated copy, and no worker wrote until its restart.
- **Cause:** The probe before an announcement required positions of earlier generations too.
- **Fix:** `hasLostPositions` ignores them for every caller.
- **Test:** `TestRunningWorkerFollowsAnOutdatedSurvivorAfterARecovery`.
- **Cost:** None.
