# A listen address in `--join` made a copy of a coordinator pass for its original

- **Found by:** a model tester, in the unreleased [address epochs](../address-epochs.md). 0.4.0 had none of the symptoms.
- **How it showed:** Each coordinator had `0.0.0.0:7464` as its own entry. A cold copy on a former machine called the original, and in one of 8 runs the original then had 20 rows instead of 10. A second respelling lost the quorum, a change from three coordinators to two failed, and a restart on other ports stayed down.
- **Cause:** The table identifies a process by its own entry, and that one is the same on every machine.
- **Fix:** With two or more coordinators, such an entry is refused at the start, and the message names `--listen`. Two earlier attempts to support it, an external address and a rule for respellings, each led to further bugs.
- **Test:** `TestCoordinatorAmongOthersNeedsAHostInItsOwnEntry`.
- **Cost:** An upgrade step for such clusters. The manual of 0.4.0 showed no such entry.
- **Same mistake:** With `127.0.0.1:7464` as each own entry, the same copy made a worker of the original exit. A loopback entry is refused too, unless all entries are loopback addresses (`TestLoopbackAddressIsTheOwnEntryOnlyAmongLoopbackAddresses`).
