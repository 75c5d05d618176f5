# Large results made their drivers look silent

- **Found by:** a model that was fixing the readiness of coordinators.
- **How it showed:** Of 16 concurrent results of 1.6 MB on a 10 Mbit/s coordinator link, up to 11 failed with "driver is silent according to its pings". Release 0.2.0 answered them all.
- **Cause:** The answer to a ping waits behind the results on its connection. Each silent driver was replaced, and its replacement sent the result again. Which change made that worse than in 0.2.0 was not determined.
- **Fix:** A peer whose connection keeps delivering other replies is not silent, unless it refuses the pings. All 16 queries were then answered in two runs, in 28 and 29 s against 25 s with 0.2.0.
- **Test:** `TestPeerIsNotSilentWhileItsLargeReplyArrives`.
- **Cost:** A peer that stops during a large reply is found silent up to one timeout later.
