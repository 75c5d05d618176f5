# Two workers with one name replaced each other indefinitely

- **Found by:** a model, from a tester's lead.
- **Symptom:** The replaced process exits. Restarted by a service manager, it replaced the other one.
- **Cause:** The latest registration always won.
- **Fix:** A registration from the worker's previous address waits, and logs why, until the current process is down. That missed processes that get a new port at each start, which exited 25 times in 20 s. So the replaced process also leaves the file `evicted` in its directory, and a start on that directory waits too.
- **Test:** `TestReplacedProcessWaitsWhileItsSuccessorIsUp`, `TestEvictedProcessWaitsAtANewAddressWhileItsSuccessorIsUp`.
- **Cost:** Moving a worker back to its previous address takes about 4 s longer. A process that gets both a new address and an empty directory at each start cannot be told from an intended replacement.
- **Open:** `TestEvictedProcessWaitsWithANewAddressAndAnEmptyDirectory` expects that failure. To make every such start wait would change the documented replacement of a running worker.
