# Two workers with one name replaced each other indefinitely

- **Found by:** a model, from a tester's lead.
- **Symptom:** The replaced process exits. Restarted by a service manager, it replaced the other one.
- **Cause:** The latest registration always won.
- **Fix:** A registration from the worker's previous address waits, and logs why, until the current process is down.
- **Test:** `TestReplacedProcessWaitsWhileItsSuccessorIsUp`.
- **Cost:** Moving a worker back to its previous address takes about 4 s longer. A process that gets a new port at each start is not recognized.
