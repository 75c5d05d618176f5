# A failed export looked complete over HTTP/1.0

- **Found by:** a model tester of the clients.
- **How it showed:** Behind nginx with its defaults, `curl --fail` exited with 0 and 300,000 of 400,000 rows.
- **Cause:** HTTP/1.0 ends a body by closing the connection, as a failure does.
- **Fix:** An export over HTTP/1.0 is refused. A TCP reset would not cover a killed worker.
- **Test:** `TestExportRefusesAProtocolThatCannotReportItsFailure`.
- **Cost:** nginx needs `proxy_http_version 1.1`.
