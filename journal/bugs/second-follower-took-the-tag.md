# A second follower took the first one's tag

- **Found by:** a model tester of the loader.
- **Symptom:** Two logs began with one health check. A rotated file of one was lost without a gap.
- **Cause:** The second follower continued the load, which had room for one follow tag.
- **Fix:** A load keeps the tags of all followers. Another path's open load is not continued if it has no row, or one row and other `--set` values. A search that knows of two such logs needs the followed name, and a file counts as loaded only if all of it is. Longer common beginnings still make one file, because they look like one log under a new path.
- **Test:** `TestLogThatBeginsLikeAnotherFollowedLogIsStoredOrAGap`, `TestLogThatIsFollowedUnderAnotherPathAndConstantsIsStoredOnce`
