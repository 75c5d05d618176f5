# A second respelling of the coordinators' addresses stalled a rolling restart

- **Found by:** a model tester, with listen addresses; a model developer then showed it with host names. No release had this bug.
- **How it showed:** The coordinators changed to a second network, the first was closed, and they changed to host names. The first restarted one stayed at "no leader is known" until another had restarted.
- **Cause:** A respelling kept the first spelling as the address that the others call, and treated all between the first and the last as former addresses.
- **Fix:** An entry lists its spellings since the last move. A member calls the one that it is configured with, and a process probes the latest.
- **Test:** `TestRollingRestartChangesTheSpellingAgainAfterTheFirstNetworkIsClosed`.
- **Cost:** None.
