# A leader without workers never resigned if the coordinators used a private network

- **Found by:** a model tester, in [the callback of a successor](resignation-for-a-follower-that-no-worker-can-call.md), before its release.
- **How it showed:** The coordinators had private addresses in their `--join`, and the workers public ones. The leader lost its links to the workers, and no batch was stored for 45 s. If only the workers' calls were blocked, 0.4.0 did not resume either.
- **Cause:** The workers were asked to call the candidates at the private addresses, so no candidate counted a worker.
- **Fix:** A worker also calls the addresses that it has for a candidate's name. Writes resume after 7 s, or 19 s in the second case.
- **Test:** `TestLeaderOnAPrivateNetworkResignsIfItLosesTheWorkers`.
- **Cost:** One call for each further address, only before a resignation.
