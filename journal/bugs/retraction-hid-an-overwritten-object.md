# After a retraction, a follower left an overwritten object out for up to 10 minutes

- **Found by:** a model developer.
- **How it showed:** No load listed the object meanwhile, so the check before billing could pass.
- **Cause:** The gap is the state of the outdated load, and went with it. The follower kept its delay for the refused version.
- **Fix:** The removal of a load ends the delay of its key.
- **Test:** `TestScenarios/retraction_in_delay`.
- **Cost:** The object still waits for the next full listing, as any late key does.
