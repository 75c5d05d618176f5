# Access control and overload at the HTTP port

## Problem

A cluster of 1,000 machines needs authentication that an operator can set up in a minute. A developer's cluster on loopback has none, and must still be safe from the web pages in the same
developer's browser. Neither may run out of memory because clients send too much.

## Certificates

| Option | Why not, or why |
|---|---|
| One certificate per node, verified by address | 1,000 certificates to issue, and a new one whenever a machine moves. A worker is trusted with all data anyway. |
| **One authority, and a fixed name in every node certificate** | One command. The handshake inside TLS still refuses the wrong cluster or node. The cost is that one leaked key means a new authority. |

TLS adds 22 bytes per 16 KiB record. Fixing the record size and the version makes that predictable, so `network_bytes` includes it; a test compares the count with the socket's, byte for byte.

## Tokens

Tokens in the catalog would need no copying, but a worker would have to ask the catalog or cache them, and `/metrics` would fail exactly when the catalog is down. A file of digests that is read again at SIGHUP has neither problem.
Roles are nested, because the loader has to read table definitions and file offsets. A shipper's write token can therefore run queries too.

## Browsers on loopback

Requiring `Content-Type: application/json` would force a preflight, but breaks `curl -d`. Checking only `Origin` misses DNS rebinding, where the origin and the host agree. We check `Origin`, `Sec-Fetch-Site` and `Host`.
A test in Chromium sends `DROP TABLE` from a page of another origin. The console builds only text nodes, and requires Trusted Types, so that a later `innerHTML` fails instead of running an object ID.

## Memory

A worker reserves a body's bytes before it reads them, and the parsed records' bytes before it queues them, from 512 MiB. When that is used up it answers 429 and does not wait: a gzip body grows its
reservation in steps, so waiters would hold memory that other waiters need. A small body can parse into a large batch, so only one parser runs per core.

## Stale table definitions

A worker caches table definitions for one heartbeat, and reads the current one when a body does not fit. That is not enough with `on_error=quarantine` or `ignore=*`: just after `ADD COLUMN`, the
new field would be quarantined or discarded with a 200. A batch with rejects is now parsed again with the current definition, and `ignore=*` always reads it, at the cost of one catalog call per batch.

## Timings

curl against three workers with TLS and tokens on one busy machine, a new connection each time, three runs each:

| Request | Time |
|---|---|
| 1 record of CSV, through the redirect | 16 to 23 ms |
| 1,000,000 records, 50 MB of CSV, through the redirect | 257 to 337 ms |
| Mode of 3,000,000 records | 13 to 16 ms, of which 6 to 10 in the coordinator; 306 ms right after the load |
| 100,000 groups | 206 to 300 ms |

The worst gap was the size of a large result: those 100,000 groups are 3.1 MB of JSON, which is 2.5 s on a coordinator's 10 Mbit/s link. Compression made this unusually regular result 41 KB, at no measurable cost in time on loopback.
