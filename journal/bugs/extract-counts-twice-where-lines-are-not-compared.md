# Open: an extract counts twice where single lines are not compared

- **Found by:** a model tester. 0.4.0 has the bug too.
- **How it showed:** Ten lines from the middle of a followed pipe were stored again as an object, under another host name, and by a follower that had started on an empty file.
- **Cause:** Those inputs are compared only by their beginning or their whole content.
- **Fix:** None. For a follower and for another host name, the same bytes arise from two sites that get the same health checks, which must both be stored. The comparison was built for a pipe that has skipped text, and there it lists a false gap for one shared line (`TestLogThatSharesOneLineWithAPipeThatHasSkippedTextIsNoGap`).
  For objects it was rejected by reasoning: each would need a claim and stored line hashes, and the chunks of a CDN overlap in time and may share lines.
- **Test:** `TestCopyFromTheMiddleOfAPipeIsRefused`, an expected failure.
- **Cost:** None.
