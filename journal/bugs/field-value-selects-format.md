# A client's user agent changed how a JSON log was read

- **Found by:** a model tester.
- **How it showed:** The value `http.log.access` made all other records be skipped as Caddy's, silently. The value `sc-bytes` in the first record made a file CloudFront's.
- **Cause:** Both were searched as text.
- **Fix:** Only the top-level field `logger` and top-level keys count.
- **Test:** `TestValuesDoNotChooseTheFormatOfJSON`.
- **Cost:** None.
