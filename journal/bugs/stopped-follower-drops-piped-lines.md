# A stopped follower dropped the lines that it had taken from its pipe

- **Found by:** a model tester of the loader.
- **How it showed:** After SIGTERM, `ingest --follow -` exited with 0 and had stored 100 of 200 lines.
- **Cause:** The signal canceled the uploads, and a canceled context counted as success.
- **Fix:** The follower empties the pipe and stores its complete lines for up to 8 s more. If that fails or a part of a line is left, it exits with 1 and names the bytes. Closing the pipe does not interrupt a blocking read, so the reader polls.
- **Test:** `TestStoppedFollowerStoresWhatItsPipeHolds`.
- **Cost:** A stop during an outage takes 8 s.
