# Workers dropped their only reachable addresses of the coordinators

- **Found by:** a model tester of the second fix for moved coordinators.
- **How it showed:** After the coordinators changed to a private network, no batch was acknowledged, and restarted workers were not ready. No release had this bug.
- **Cause:** A worker dropped each address that the next list lacked, but a list is one leader's view.
- **Fix:** It drops only [addresses that a move has left](../address-epochs.md#wrong-guesses-of-the-second-fix), and logs them at its start.
- **Test:** `TestWorkerKeepsItsAddressOfACoordinatorThatChangesToAPrivateNetwork`.
- **Cost:** A list also has the former addresses.
