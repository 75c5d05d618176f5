# Two drains put both copies into one zone

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After both holders of an extent were drained together, its copies shared a zone for good.
- **Cause:** Both targets avoided the zone of a copy that was leaving.
- **Fix:** A target avoids the zone of the copy that will stay, complete or not.
- **Test:** `TestTwoDrainsChooseTargetsInDistinctZones`, `TestRepairsAndMovesEndWithTwoCopiesInDistinctZones`.
- **Cost:** None.
