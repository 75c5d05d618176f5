# A request whose first field began with `#` was skipped

- **Found by:** a model tester of the loader.
- **How it showed:** With `$http_x_forwarded_for` first, a request with `X-Forwarded-For: #, 192.0.2.2` was not stored, and nothing was reported.
- **Cause:** The test for a comment preceded the match with the layout. The W3C reader had the same order.
- **Fix:** Such a line is a record if it matches a declared layout whose first field a client can choose. In a detected layout it is a bad record.
- **Test:** `TestRequestThatBeginsLikeAComment`.
- **Cost:** A record that was commented out in a log without `--log-format` is now a bad record.
