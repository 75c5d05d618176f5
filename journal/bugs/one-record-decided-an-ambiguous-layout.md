# One record decided how to read an ambiguous log

- **Found by:** a model tester of the loader.
- **How it showed:** With quarantine, a log of `$http_x_forwarded_for $remote_addr` with one `unknown` among its first records stored client addresses as customers.
- **Cause:** The vote on the layout, a fix for another bug, ignored the ambiguous records.
- **Fix:** They vote too, and the log is refused unless a layout has more records.
- **Test:** `TestOneRequestDoesNotDecideAnAmbiguousLayout`.
- **Cost:** A log with virtual hosts needs `--log-format` under quarantine if most of its first hosts are addresses.
