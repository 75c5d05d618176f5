# Clients waited on a worker that was cut off from the cluster

- **Found by:** a model tester.
- **How it showed:** With a worker that reached only its clients, `ingest` took 24 s, and an export that it served stalled for its whole timeout.
- **Cause:** A worker's `/readyz` was always 200, and the client checked only the readiness of its configured servers.
- **Fix:** A worker is not ready once a heartbeat has been unanswered for 5 s, which it already recorded. The client leaves any node that is not ready while another configured one is, so it stays during an outage of the catalog.
- **Test:** `TestWorkerIsNotReadyWhileItReachesNoLeader`, `TestBatchLeavesAWorkerThatIsNotReadyOnlyIfTheCoordinatorIs`.
- **Cost:** One probe every 2 s of a request to a worker. Both commands now take about 7 s. An export also leaves a worker that has lost only the leader, and the next worker repeats its bytes. A load still waits 10.5 s for a worker that reaches the leader but no other worker, until that worker refuses the batch.
