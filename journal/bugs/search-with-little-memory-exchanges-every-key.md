# With little memory, HAVING and rankings with ties exchange every key (open)

- **Found by:** [the check of costs](../cost-check.md).
- **How it showed:** On 32 MiB, 8 times the records took up to 48 times the CPU time. The answers are right.
- **Cause:** The search gives way to the keyed exchange, which sends every key. `HAVING count(*) > 3` on flat URLs sends 343 bytes for 12,800 records, 519 for 51,200, 1.2 MB for 102,400, and 4.7 MB for 400,000. So the cost has one step, and is linear after it.
- **Fix:** None was tried. The search would have to divide its rounds by ranges of hashes, as the sweep of a top-k does.
- **Test:** `TestHavingWithLittleMemorySendsBytesInProportionToTheRecords` expects the failure.
