# The guide's configurations for Vector and Fluent Bit discarded batches

- **Found by:** a model tester.
- **How it showed:** By their sources, both discard a batch after 401, 403, 404, 409 or 413, and Vector 0.57 does not expand the token's variable. Neither was run.
- **Cause:** The configurations relied on the default retry rules.
- **Fix:** Vector retries every status, reads its token from a file, and sends 1 MB at a time. Fluent Bit has no such setting, so it posts through nginx, which answers 503 instead.
- **Test:** None for these two programs, which are not installed. The nginx block was run once: a missing table gave 503, and a valid batch 200.
- **Cost:** A wrong option now blocks a shipper until it is corrected.
