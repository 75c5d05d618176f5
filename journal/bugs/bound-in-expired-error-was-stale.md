# The bound that `expired` suggested was refused seconds later

- **Found by:** A model tester of the clients.
- **How it showed:** With the condition from the error message, the query got the same error with a later bound. 0.2.0 has the bug too.
- **Cause:** The message suggested the snapshot's cutoff, which advances with the clock.
- **Fix:** It still states the cutoff, but suggests the second full hour after it, which is valid for at least an hour. If less than 12 hours or 12 minutes are retained, the unit is a minute or a second.
- **Test:** `TestSuggestedBoundIsValidAfterCutoffAdvances`.
- **Cost:** The suggested condition omits up to two units of retained records.
