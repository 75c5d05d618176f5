# A forward step of the clocks deleted keys and receipts

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a step of 20 years and `reset-time`, a receipt was gone, and a retry of a minute-old batch was stored twice.
- **Cause:** Their lifetimes were measured in catalog time, steps included.
- **Fix:** A step counts only once the day in which `reset-time` can undo it has passed. Tests that skipped a week in one step now let it pass as uptime.
- **Test:** `TestTimeStepEndsNoLifetimeWithinTheUndoPeriod`.
- **Cost:** After an outage, a key is remembered for up to a day longer.
