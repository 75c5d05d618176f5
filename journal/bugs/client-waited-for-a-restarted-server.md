# The client waited 15 s for a server that had lost power and restarted

- **Found by:** a model that cut the power of all coordinators during the production mix, on [separate machines](../where-the-time-goes.md).
- **How it showed:** One query took 15.2 s, although the coordinators were back after 1.5 s. Its answer was right.
- **Cause:** The server had acknowledged the request and then lost the connection without closing it. The client's health probes use another connection, which the restarted server answered, so only Go's default keep-alive of 15 s found the loss.
- **Fix:** The client sends a keep-alive after each second of silence.
- **Test:** `TestQueryIsRepeatedWhenARestartedServerHasLostItsConnection`.
- **Cost:** One packet per second on an idle connection, which is closed after a minute.
