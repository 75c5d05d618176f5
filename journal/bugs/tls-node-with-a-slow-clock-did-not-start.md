# A node with TLS did not start if its clock was behind

- **Found by:** the history checker, run by a model with TLS and `step-all-clocks` on seed 6.
- **How it showed:** A coordinator that restarted 36 days behind exited with "certificate is not yet valid".
- **Cause:** Certificates were backdated by one hour.
- **Fix:** New certificates are valid from 1970. An existing authority keeps its start date until it is replaced.
- **Test:** `TestCertificatesAreValidOnAClockThatIsBehind`. The soak run was not repeated.
- **Cost:** None.
