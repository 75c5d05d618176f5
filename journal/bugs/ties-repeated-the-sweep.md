# Many ties made a top-k sweep twice

- **Found by:** a model tester, who compared rounds with 0.4.0.
- **How it showed:** The top 5,000 of flat `bigint` keys took 74 rounds and 23.0 MB, against 56 and 22.1 MB. The answer was right.
- **Cause:** After any unproven sweep in key order, the search swept again with hashes. Those cannot change the number of ties, so the shuffle followed anyway.
- **Fix:** The shuffle follows at once if the ties are unresolved and too many to list: 58 rounds and 22.1 MB. A pilot in key order is no random sample, and a needless shuffle costs several sweeps. So its ties are scaled by the counted keys above the residual for each such key of the pilot, if that is less than its nominal scale.
- **Test:** `TestUnresolvedTiesDoNotRepeatTheSweep`, and `TestTiesThatOnlyThePilotInKeyOrderHasAreNotShuffled` for the other side.
- **Cost:** If the smallest keys are much heavier than the others, the pilot's bound is too high, and the sweep with hashes is still needed after that in key order. `TestHeavyFirstKeysAreSweptOnce` expects that failure. It is the likely cause of the tester's top 1,000 of `ts`, with 29 rounds against 10, which was not run again.
- **Attempts:** None is recorded for heavy first keys. There was no time for one before release 0.5.0.
