# One wrong clock blocked batches with a bad record

- **Found by:** a model tester.
- **How it showed:** With a worker a year behind, each attempt got 504. With one almost a retention behind, acknowledged rejects expired seconds later.
- **Cause:** `rejected_at` came from the local clock, and the cutoff from the catalog time.
- **Fix:** The worker takes the catalog time, also for the rejects of a loader or consumer. The expiry of rejects is no longer taken for that of their records.
- **Test:** `TestRejectsOfALoaderGetTheCatalogTime`.
- **Cost:** One more read of the catalog for each of a loader's batches of rejects.
