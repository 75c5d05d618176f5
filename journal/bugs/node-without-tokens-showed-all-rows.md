# A node that was restarted without its tokens file showed all rows

- **Found by:** a model tester of the admitted limits.
- **How it showed:** Its PostgreSQL port answered a restricted token with every customer, and a worker stored batches without a token.
- **Cause:** No node knew what the others required.
- **Fix:** The handshake between nodes carries it, and a node that is open to all does not connect to one with tokens, unless it has `--insecure`. A mark in the catalog would have locked a directory on which tokens were only tried. Refusing clients after the first contact with such a peer would have left the requests that were admitted before it.
- **Test:** `TestHandshakeRefusesMismatches`.
- **Cost:** Such a node is cut off, like one with the wrong certificate. Changing tokens one node at a time needs `--insecure`.
