# A forwarded list before `$http_host` was a bad record

- **Found by:** a model tester of the loader's fixes.
- **How it showed:** The search for ambiguous matches refused a request through two proxies.
- **Cause:** It also considered a Host header with a space.
- **Fix:** Such a header is considered only with status 400, with which servers refuse it. A host between two unquoted fields of the client stays ambiguous, because a client could name another customer there.
- **Test:** `TestUnambiguousLinesAreNotRefused`.
- **Cost:** None.
