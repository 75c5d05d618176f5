# `cert create` overwrote the authority's key

- **Found by:** a model tester of the loader.
- **Symptom:** A renewal in a directory with only `ca.key` replaced that key, and exited with 0. The nodes refused the new certificate.
- **Cause:** A missing `ca.crt` alone meant that the directory had no authority.
- **Fix:** An authority is created only if the directory has no key or certificate.
- **Test:** `TestIncompleteAuthorityIsRefusedAndNoFileChanges`.
