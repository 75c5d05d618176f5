# Prints a report of `shardstat bench --json` with one line per query set.
# Usage: jq -rf bench/summarize.jq REPORT...
def round_tenths: . * 10 | round / 10;
def format_kilobytes: "\(. / 1e3 | round_tenths)kB";
def format_megabytes: "\(. / 1e6 | round_tenths)MB";
def format_latency: "\(.p50 | round_tenths)/\(.p99 | round_tenths)/\(.max | round)ms";
def format_writes: "\(.records_per_second | round)rec/s ack=\(.acknowledgement_ms | format_latency)";

(select(.load) | "load \(.load | format_writes) disk=\(.cluster.disk_bytes_per_record_copy | round_tenths)B"),
(.cluster | "start \(.start_seconds | round_tenths)s idle=\(.worker_private_bytes | format_megabytes)"),
(.sets[]? | [
  .name,
  .fault // empty,
  (select(.query_count > 0) |
    "n=\(.query_count) \(.latency_ms | format_latency) rounds=\(.rounds.p50)/\(.rounds.p99)/\(.rounds.max)",
    "net=\(.network_bytes.p50 | format_kilobytes) coord=\(.coordinator_bytes.p50 | format_kilobytes)",
    "node=\(.max_node_bytes.p50 | format_kilobytes) wrong=\(.wrong_answers | length) err=\(.errors | length)"),
  (.burst_ms // empty | "burst=\(format_latency)"),
  (.ingest // empty | format_writes),
  (select(.query_count == 0) | "link=\(.coordinator_bits_per_second / 1e3 | round)kbit/s"),
  "mem=+\(.peak_memory_growth_bytes | format_megabytes)"
] | join(" "))
