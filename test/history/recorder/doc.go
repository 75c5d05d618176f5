// Package recorder runs concurrent clients against a cluster's HTTP and
// PostgreSQL ports, and records their history. It injects no faults into nodes.
//
// # Clients
//
//   - Writers send batches with keys, producer sequences or content digests; retries and hedges through other nodes; duplicates, conflicts,
//     gaps, bad records and retractions.
//   - Shippers send records with dedup=record to one shard, batched differently in each attempt; overlapping requests through two nodes,
//     repeats of old records, and retractions.
//   - A Kafka producer sends committed and aborted transactions, some with bad lines, to three consumers in two competing groups, which are
//     killed and paused while partition leaders move.
//   - A bucket gets objects with late keys, overwrites and bad lines, for two competing followers with --replace, which are killed and
//     paused.
//   - Probes send 5 batches a second to each worker, to measure stalls.
//   - Readers ask for modes, rankings, percentiles and counts, with filters, windows and the baseline methods, on new and old snapshots. A
//     third use the PostgreSQL port, a sixth a restricted token, and a tenth are canceled.
//   - Extra readers have short delays, so their queries share snapshots. Two thirds refresh dashboards, and the run fails if none uses a
//     cached result.
//   - Lifecycle clients add and drop columns, insert rows, create views of a join, drop and undrop tables, reuse names, quarantine records,
//     load concurrent copies of one file and retract loads. Each repeats a request until it has a final response, so a sequential model
//     predicts every row of its tables.
//   - Others are a hot writer on a Zipfian table, a table with a retention and pins, a table whose cutoff passes through its extents every
//     second, receipt lookups, and ingest --follow with rename, copytruncate and gzip.
package recorder
