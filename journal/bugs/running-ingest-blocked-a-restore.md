# A running `ingest` blocked a restore

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Between `init` and `restore`, `ingest --on-error quarantine` created its table of rejects, so the restore was refused.
- **Cause:** Only a follower checked that its destination still existed.
- **Fix:** No loader that has seen its table creates it or its table of rejects while it is missing.
- **Test:** `TestLoadCreatesNoTableInAClusterThatAwaitsARestore`.
- **Cost:** If the table is dropped during the load of an access log, the command fails instead of creating it again.
