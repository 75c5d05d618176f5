# A step of the catalog time ended the day of undo

- **Found by:** a model tester of the catalog, as a lead; reproduced by a model.
- **Symptom:** After a forward step of most clocks, an outage of a day or the restore of a backup that was over a day old, a dropped table was purged at once. So were records that had expired shortly before the step.
- **Cause:** The day was a difference of catalog times. Only the expiry that the step itself caused was dated at its end.
- **Fix:** The catalog records each advance of over 10 minutes, and the age of a restored backup, as a step. The day is measured in uptime, which omits the steps (`state/uptime.go`).
- **Test:** `TestTimeStepDoesNotShortenTheUndoPeriod`.
- **Costs and limits:** An outage delays a purge by its own length. Restarting the day at each step was rejected, because a cluster that is stopped every night would never purge.
