# The check of an interrupted ADD COLUMN slowed every later batch

- **Found by:** a model tester of writes.
- **How it showed:** The coordinator of an `ADD COLUMN` with 60 regular expressions was killed, or a backup that overlapped the statement was restored. The column did not exist, but a batch took 1.6 s instead of 0.1 s from then on.
- **Cause:** Only the statement's coordinator ended its check, so the workers kept computing the expression.
- **Fix:** Each coordinator reports the columns that its statements check, and the leader ends every other check: within a second if all coordinators answer, and otherwise after 30 s. A deadline would not do, since a statement may have an hour.
- **Test:** `TestAbandonedColumnCheckEnds`, `TestColumnCheckOfARunningStatementSurvivesALeaderChange`.
- **Cost:** The leader iterates over the tables twice a second, and calls the coordinators only while a check exists. A statement whose coordinator it cannot reach for 30 s gets 409 and has to be repeated.
