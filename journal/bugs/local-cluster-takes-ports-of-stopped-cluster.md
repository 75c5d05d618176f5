# A new local cluster took the ports of a stopped one

- **Found by:** models whose tests failed twice with "address already in use" beside other clusters.
- **Symptom:** A reopened cluster, or a restarted node, could not listen on its address.
- **Cause:** A block of ports was reserved only while its launcher ran. A new cluster chose one of 316 blocks at random, also that of a cluster that was stopped for a reopen, or whose nodes ran without the launcher. This was found by reading; the owners of the ports in those two failures are not known.
- **Fix:** A link in the user's cache directory names each block's cluster. While that cluster's directory exists, its block is taken only if no other is left. Clusters of different users do not see each other's links.
- **Test:** `TestNewClusterAvoidsThePortsOfStoppedClusters`.
