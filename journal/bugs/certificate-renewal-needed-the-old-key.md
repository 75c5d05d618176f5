# `cert create` needed the old `node.key`, and accepted `--days 0`

- **Found by:** a model tester of the operator's tools, as a lead.
- **How it showed:** A renewal without `--host` failed if `node.key` had been moved to the nodes. `--days 0` replaced the certificate with an expired one.
- **Cause:** The hosts were read with the function that loads a key pair, and the lifetime was not checked.
- **Fix:** A renewal reads only `node.crt`. A lifetime of 0 is refused before any file changes.
- **Tests:** `TestRenewalNeedsNoNodeKey`, `TestZeroLifetimeIsRefused`.
