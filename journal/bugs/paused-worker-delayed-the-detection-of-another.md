# One worker's pause delayed the detection of another's failure

- **Found by:** a model tester, by reading the code.
- **How it showed:** Only in a unit test. After a ping had waited through a pause of 8 s, another peer could be silent for 32 s without a verdict.
- **Cause:** That answer raised the allowance for all pings to four times its round trip. A watch slept for the whole allowance, although the sample expires after 10 s, and faster answers outweigh it sooner.
- **Fix:** A watch computes its timeout again at least every 2 s.
- **Test:** `TestAnswerAfterAPauseDelaysTheVerdictOnAnotherPeerOnlyWhileItIsRecent`.
- **Cost:** No further messages. A node that has had few other answers can still wait up to 12 s.
