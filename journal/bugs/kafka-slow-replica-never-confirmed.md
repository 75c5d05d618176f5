# One slow replica kept a topic from catching up

- **Found by:** a model tester. No release has the bug.
- **How it showed:** With a follower that answered after 3 s, `caught up` stayed `never`, and nothing named the broker.
- **Cause:** Each survey ended 2 s after the last answer.
- **Fix:** A survey waits for a broker whose last request succeeded late, and the consumer names the live brokers that are silent. Using the late answer in the next survey was rejected: an answer from before an election could confirm a deposed leader.
- **Test:** `TestReplicaThatAlwaysAnswersLateConfirmsItsLeader`, `TestSurveyNamesTheLiveBrokersThatAreSilent`.
- **Cost:** Surveys take as long as such a broker, at most 20 s.
