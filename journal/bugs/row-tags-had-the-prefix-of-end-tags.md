# Two kinds of a load's tags had one prefix

- **Found by:** a model that was reading the diff of the fix for masked files.
- **How it showed:** In a test, a load that was continued twice had 20 end tags instead of 10.
- **Cause:** The new row tags began with `T`, like the end tags. A continued load read each kind back as both.
- **Fix:** Row tags begin with `V`.
- **Test:** `TestContinuedLoadHasTheEndTagsOfASingleLoad`.
- **Cost:** None.
