# `ingest` exited with 0 although a restore had lost one of its files

- **Found by:** a model's reading of the code, confirmed on real processes.
- **How it showed:** A restore between two files of 1,000 lines left 1,000 records. The command printed `stored 2000 records` and exited with 0.
- **Cause:** Only a conflict revealed a rollback, and a finished file meets none.
- **Fix:** After the last of several files, the command compares the confirmed offset of each with the catalog. It names the lost files and exits with 1.
- **Test:** `TestIngestFailsIfARollbackLosesAFinishedFile`.
- **Cost:** One catalog read and up to 2 KiB of memory per file.
