# A ranking of a bigint column corrupted the cached hashes of the key column

- **Found by:** two models, whose new property test of [cached lookups](../key-cache.md) failed in 3 of 30 runs. No release had the bug.
- **How it showed:** A ranking of the key column had totals that were too low.
- **Cause:** A segment had one slot for [the copy of its hashes](../working-set.md). A ranking of a bigint column asks for the stored hashes of no codes, and that column has no pages, so the copy counted as worth building. It filled the slot with zeros.
- **Fix:** A column without stored hashes builds no copy, and each column has a slot of its own.
- **Test:** `TestColumnWithoutStoredHashesLeavesNoCopy`.
- **Cost:** 24 bytes per column of an opened segment.
