# Clustered keys made a sweep in key order up to 11 times as expensive

- **Found by:** a model tester of scans, before any release had that sweep.
- **How it showed:** The mode of flat keys `tenant << 48 | object` took 6.9 MB and 1,846 ms instead of 0.62 MB and 161 ms. IDs in pairs took twice as long. An incremental update after new sequential IDs took 252 ms instead of 141. All answers were right.
- **Cause:** The probe tested only 64 ranges, within which hundreds of keys could share a scaled hash. They inflated the pilot's bound, so the sweep proved nothing and was repeated with hashes. An update swept with the old scale, whose last hash all new keys shared.
- **Fix:** The driver and the tasks [sample the collisions of neighboring keys](../flat-rounds.md#clustered-keys) before the pilot. An update discards its scale before a sweep, and when the hash of an end is a candidate and the key range has changed.
- **Test:** `TestClusteredKeysAreNotSweptInKeyOrder`, `TestUpdateDoesNotVerifyAllKeysBeyondTheScale`.
- **Cost:** About 1 ms in the probe, and 128 keys from each task.
