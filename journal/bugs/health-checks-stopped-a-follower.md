# The health checks of another site made a restarted follower skip its log

- **Found by:** A model tester of the loader.
- **How it showed:** 520 of 1,140 records were stored. The message advised retracting the other load or removing the common records, which were real requests.
- **Cause:** The first [check of the backlog](follower-backlog-counted-twice.md) used the criteria of a manual load.
- **Fix:** Common records only select the loads to compare, and give a notice. A refusal needs the load's digest to match consecutive lines up to the end of the load or the file, and 32 of them to differ apart from their times. The message makes each remedy depend on a comparison of the files.
- **Test:** `TestBacklogWithTheHealthChecksOfAnotherSiteIsStored`
- **Cost:** A filtered, edited or very short copy counts twice again. Another site's whole log is still refused if it equals such varied lines byte for byte, because a copy gives the same input.
