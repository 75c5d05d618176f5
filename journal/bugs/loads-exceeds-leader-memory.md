# `loads` took the leader above its memory and deposed it

- **Found by:** a model tester of billing disputes.
- **How it showed:** With 168,000 loads, the leader grew from 297 to 1,230 MiB, and another took over.
- **Cause:** All loads were decoded into one slice under the consensus mutex.
- **Fix:** The catalog lists 1,000 loads at a time. The route streams the pages, and the command asks for them one by one. The leader's peak stayed at 277 MiB.
- **Test:** `TestManyLoadsAreListedWholeOrInPages`, `TestLoadsAreListedInPages`.
- **Cost:** A long listing is no longer of one revision; that one took 26 s at a load average of about 100. Loads are still kept until their table is purged, because only they keep a file from being counted twice.
