# A respelling could count as a move

- **Found by:** a model developer, through a test that failed in 21 of 1,500 runs. No release had this bug.
- **How it showed:** A single coordinator changed to a private spelling of its address, and its worker dropped the only address that it could reach.
- **Cause:** The process probed its earlier spelling before its handlers were registered, and took the failure for the absence of a process there.
- **Fix:** The probe waits for `Node.Register`.
- **Test:** `TestWorkerKeepsItsAddressOfACoordinatorThatChangesToAPrivateNetwork`, which now delays the registration.
- **Cost:** None.
