# A follower of a pipe failed after a retracted log was loaded again

- **Found by:** a model tester of the loader.
- **Symptom:** It listed a gap and exited with 1 while a slow pipe was delivering the stored lines.
- **Cause:** The retracted load was the best match until the pipe reached the end of the longer current one.
- **Fix:** The follower waits while the pipe agrees with a longer current load. A pipe that ends or is stopped there still lists the gap.
- **Test:** `TestFollowerOfAPipeContinuesTheReloadOfARetractedLog`
- **Cost:** Each poll of such a pipe compares its content once more.
