# A topic without an ID was never consumed from a recent broker

- **Found by:** a model tester.
- **How it showed:** The consumer retried `UNKNOWN_TOPIC_ID` forever.
- **Cause:** It used the highest version of Fetch, which names a topic only by its ID.
- **Fix:** A topic without an ID is fetched with version 12 at most.
- **Test:** `TestFetchOfATopicWithoutIDNamesTheTopic`.
- **Cost:** None.
