# Another spelling of a coordinator's address was refused

- **Found by:** a model tester of the first fix for moved coordinators.
- **How it showed:** A rolling change to host names lost the quorum, and `set-addresses` refused coordinators with `0.0.0.0` in their own `--join`. No release had this bug.
- **Cause:** The table compared strings, and had one address for both listening and calling.
- **Fix:** A process [recognizes itself by its nonce, and an entry can have an external address](../address-epochs.md#copies-spellings-and-listen-addresses).
- **Test:** `TestRollingRestartChangesTheSpellingOfAllAddresses`, `TestMemberBehindNATMoves`.
- **Cost:** One election for each new spelling.
