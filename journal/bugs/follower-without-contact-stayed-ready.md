# A coordinator that could not call its leader stayed ready

- **Found by:** a model tester of the coordinators' copies.
- **How it showed:** It got heartbeats, and was ready although over 30 s behind. Each command that tried it first took 30 s.
- **Cause:** It learned its lag only from appends, which a leader stops sending to a follower that does not acknowledge them.
- **Fix:** After 5 s without a delivery to the leader, it counts as lagging until it has applied the next commit index.
- **Test:** `TestFollowerThatCannotCallTheLeaderIsLagging`; `TestIdleFollowersStayReady` guards the opposite.
- **Cost:** One more lock acquisition per delivery to the leader.
