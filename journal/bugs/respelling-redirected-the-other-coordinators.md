# A listen address in a coordinator's own `--join` redirected the others

- **Found by:** a model tester of the second fix for moved coordinators.
- **How it showed:** A rolling restart with `0.0.0.0` in each coordinator's own entry lost the quorum. No release had this bug.
- **Cause:** A new spelling was recorded as a move, so the others called it.
- **Fix:** The entry [keeps the called address](../address-epochs.md#wrong-guesses-of-the-second-fix).
- **Test:** `TestRollingRestartPutsAnInternalAddressInEachOwnJoin`.
- **Cost:** One field in the address table.
