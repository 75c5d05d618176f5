# A follower that started during a restore exited

- **Found by:** a model tester of the loader.
- **Symptom:** It exited with the restore's 409.
- **Cause:** Every error of the first poll was fatal.
- **Fix:** That conflict is retried from the start, and the retry is still a first start.
- **Test:** `TestFollowerThatStartsDuringARestoreWaits`
