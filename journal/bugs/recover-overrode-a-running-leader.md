# `recover` overrode a running quorum

- **Found by:** a model tester of the operator's tools.
- **Symptom:** In a change from 3 to 5 coordinators, two still ran with the old `--join` and had a leader. `recover` continued from the third, and 1 of 20 acknowledged records was left.
- **Cause:** It ignored the refusals of those two, because the stale member and two empty ones were a majority of the new list.
- **Fix:** A member with another list is an error. Members also report whose heartbeats reach them, so a leader that `recover` cannot call is found too.
- **Test:** `TestRecoverRefusesWhileMembersRunWithAnotherList`, `TestRecoverRefusesWhileALeaderIsHiddenFromIt`.
