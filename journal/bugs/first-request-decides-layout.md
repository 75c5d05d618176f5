# One request sent the rest of its file to quarantine

- **Found by:** a model tester of the loader's fixes.
- **How it showed:** With a leading `$host` and no `--log-format`, `Host: www.example.com,` as the first line was read as a forwarded list, and 100 later requests were quarantined.
- **Cause:** The first line alone chose the layout. Without quarantine the second line is an error, but with it nothing stopped.
- **Fix:** With quarantine, most of the first 32 records decide, and a follower decides again until it has seen them.
- **Test:** `TestOneRequestDoesNotQuarantineTheOthers`.
- **Cost:** A follower identifies a new file again at each of its first polls. A client that sends most of those lines still decides; `--log-format` rules that out.
