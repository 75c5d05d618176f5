# Two workers with one name replaced each other indefinitely

- **Found by:** a model, from a tester's lead.
- **Symptom:** The replaced process exits. Restarted by a service manager, it replaced the other one.
- **Cause:** The latest registration always won.
- **Fix:** A registration from the worker's previous address waits, and logs why, until the current process is down. That missed processes that get a new port at each start, which exited 25 times in 20 s. So the replaced process also leaves the file `evicted` in its directory, and a start on that directory waits too. A process that gets both a new address and an empty directory equals an intended replacement, so the leader counts the replaced processes that still send a heartbeat. After two, less than 10 minutes apart, such a start waits as well. Two real processes then exited twice in 20 s instead of 21 times.
- **Test:** `TestReplacedProcessWaitsWhileItsSuccessorIsUp`, `TestEvictedProcessWaitsAtANewAddressWhileItsSuccessorIsUp`, `TestEvictedProcessWaitsWithANewAddressAndAnEmptyDirectory`.
- **Cost:** Moving a worker back to its previous address takes about 4 s longer. A third intended replacement of a running worker within 10 minutes of the second, on an empty directory, waits until that worker is stopped. A new leader permits two more evictions.
