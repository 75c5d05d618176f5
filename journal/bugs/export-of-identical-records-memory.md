# An export of identical long records exceeded the worker's memory

- **Found by:** a model tester of the clients.
- **Symptom:** 50,000 copies of a text of 16 KiB took 1,291 MiB on a worker of 512 MiB.
- **Cause:** A whole page of copies was formatted at once, in buffers that nothing reserved.
- **Fix:** Every result, also one that the coordinator has computed, is formatted in reserved batches of 128 KiB.
- **Test:** `TestPagesAddUpToTheResult` checks the size of each batch.
