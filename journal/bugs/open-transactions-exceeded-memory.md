# Open transactions exceeded the memory

- **Found by:** a model tester.
- **How it showed:** 60 sessions with an uncommitted `INSERT` of 520 KB each took 2.9 GiB with `--memory 512MiB`. Savepoints with long settings did the same.
- **Cause:** After each message a session kept only the reservations of its prepared statements and portals.
- **Fix:** It also keeps those of the deferred statement, the settings and the savepoints. A setting and the name of a savepoint are copied, so they do not keep their message alive.
- **Test:** `TestOpenTransactionKeepsItsReservation`.
- **Cost:** A savepoint reserves 4 KiB and its changed settings.
