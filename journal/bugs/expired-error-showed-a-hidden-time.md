# The error `expired` showed the time of a hidden record

- **Found by:** a model tester, on real processes. No release has it.
- **How it showed:** A token with a row condition got "complete only from" with the time of another customer's quarantined record, to the microsecond.
- **Cause:** That time had been the cutoff, so the error was exempt from redaction. It now follows quarantined records too.
- **Fix:** A token with a row condition gets the fixed message, as it does for errors of a plan.
- **Test:** `TestExpiredErrorHidesTheTimeOfAQuarantinedRecord`.
- **Cost:** Such a token must find a valid bound from `retained_since`, or by trying. Trying still reveals the time.
