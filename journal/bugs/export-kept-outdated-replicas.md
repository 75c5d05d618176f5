# Each page of an export waited for replicas that had moved

- **Found by:** a model tester.
- **How it showed:** After a drain during an export, one silent worker stretched 600,000 rows from about 1 s to 91 s. With a timeout of 4 s the export failed, although every extent had a copy that answered.
- **Cause:** Each page began with the replicas of the binding. It fetched the current ones only after the old holder had refused and the silent one had failed, and dropped them afterwards. The subqueries of a statement did the same.
- **Fix:** `dispatch.SharedManifest` keeps the fetched replicas for the statement. A page that times out fetches them once more, and is repeated once if they differ from those of its last try. Fetching before every page was rejected, because a manifest crosses the leader's link.
- **Test:** `TestLaterPagesOfAnExportUseTheRefreshedReplicas`, `TestPageFailsIfNoCurrentReplicaAnswers`.
- **Cost:** The pages that are running when the worker falls silent still wait for it once. A failed export takes one more call to the leader, of up to 2 s, and a second timeout if copies have moved during its last try.
