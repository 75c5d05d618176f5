# The previous process of a moved coordinator took its membership back

- **Found by:** a model tester of the second fix for moved coordinators.
- **How it showed:** After two moves and a reboot of all machines, 10 of 41 acknowledged batches remained. No release had this bug.
- **Cause:** The process probed its stored address under its own name, which the TCP transport does not dial, and took the answer for another spelling.
- **Fix:** The [probe dials](../address-epochs.md#wrong-guesses-of-the-second-fix).
- **Test:** `TestPreviousProcessDoesNotRecordItsAddressOverTCP`.
- **Cost:** A cluster that returns to earlier addresses needs `set-addresses`. A start at a new address waits up to 1 s for the probe.
