# Not fixed: the departures of some unreleased builds are unreadable

- **Found by:** a model tester.
- **How it showed:** Coordinators that had changed their addresses on a build from `bafa27d9` up to `ab5363a8` exit on a later build, with `cannot decode CBOR array to struct with different number of elements`.
- **Cause:** `Departure` is encoded as an array, and `ab5363a8` gave it a third field within the unreleased format.
- **Fix:** None, by decision. No release has written a departure, and the tester's directories of 0.4.0 opened, also after a move. A decoder for two fields would serve only development builds. Once 0.5.0 is released, another field needs a new format version.
- **Test:** None.
