# An export continued after its token was revoked

- **Found by:** a model tester of SQL and exports.
- **Symptom:** All 600,000 rows arrived although the token was removed after the first 0.1 MB.
- **Cause:** The token was checked only when the request arrived.
- **Fix:** The worker checks it before each write.
- **Test:** `TestRevocationEndsARunningExport`.
