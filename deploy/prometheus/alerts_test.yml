# promtool test rules deploy/prometheus/alerts_test.yml
# Each rule is silent at the first time, and fires at the second.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'shardstat_catalog_has_leader{instance="c0"}', values: 1x9 0x5}
    alert_rule_test:
      - {alertname: ShardstatNoLeader, eval_time: 9m}
      - alertname: ShardstatNoLeader
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, instance: c0}
            exp_annotations: {summary: "Coordinator c0 knows no leader, so its writes and queries fail."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_extents_unavailable{instance="c0"}', values: 0x9 2x5}
    alert_rule_test:
      - {alertname: ShardstatDataUnavailable, eval_time: 9m}
      - alertname: ShardstatDataUnavailable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 extents have no reachable copy, so some queries fail."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_extents_under_replicated{instance="c0"}', values: 2x30 stale}
      - {series: 'shardstat_extents_same_zone{instance="c0"}', values: 0x30 stale}
      - {series: 'shardstat_extents_under_replicated{instance="c1"}', values: _x31 0x40}
      - {series: 'shardstat_extents_same_zone{instance="c1"}', values: _x31 2x40}
    alert_rule_test:
      - {alertname: ShardstatUnderReplicated, eval_time: 55m}
      - alertname: ShardstatUnderReplicated
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Extents lack a copy, or have all copies in one zone. One more failure may lose data."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_extents_no_space{instance="c0"}', values: 0x9 2x10}
    alert_rule_test:
      - {alertname: ShardstatRepairLacksSpace, eval_time: 12m}
      - alertname: ShardstatRepairLacksSpace
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 extents wait for a copy, because repairs and moves stop at 80% of a disk."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_workers_disk_full{instance="c0"}', values: 0x9 2x5}
    alert_rule_test:
      - {alertname: ShardstatDiskFull, eval_time: 9m}
      - alertname: ShardstatDiskFull
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "2 workers have a full disk, and take no writes."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_store_damaged_copies_total{instance="w0"}', values: 0x9 1x9 5x5}
    alert_rule_test:
      - {alertname: ShardstatDiskFailing, eval_time: 15m}
      - alertname: ShardstatDiskFailing
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning, instance: w0}
            exp_annotations: {summary: "Worker w0 keeps finding damaged copies."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_catalog_time_confirmed{instance="c0"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: ShardstatClocksDisagree, eval_time: 15m}
      - alertname: ShardstatClocksDisagree
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No majority of the clocks agrees, so nothing expires."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_certificate_expiry_timestamp_seconds{instance="w0"}', values: 2592600x20}
    alert_rule_test:
      - {alertname: ShardstatCertificateExpiring, eval_time: 9m}
      - alertname: ShardstatCertificateExpiring
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A node's certificate or its authority expires within 30 days."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_source_gaps{source="kafka:edge",table="requests"}', values: 0x9 1x5}
    alert_rule_test:
      - {alertname: ShardstatSourceGap, eval_time: 9m}
      - alertname: ShardstatSourceGap
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, source: "kafka:edge", table: requests}
            exp_annotations: {summary: "Records of kafka:edge are missing from table requests."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_source_stopped_partitions{source="kafka:edge",table="requests"}', values: 0x9 2x5}
    alert_rule_test:
      - {alertname: ShardstatPartitionStopped, eval_time: 9m}
      - alertname: ShardstatPartitionStopped
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, source: "kafka:edge", table: requests}
            exp_annotations: {summary: "A bad message has stopped 2 partitions of kafka:edge."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_source_lag_seconds{source="kafka:edge",table="requests"}', values: 10+60x20}
    alert_rule_test:
      - {alertname: ShardstatTopicLagging, eval_time: 9m}
      - alertname: ShardstatTopicLagging
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, source: "kafka:edge", table: requests}
            exp_annotations: {summary: "A partition of kafka:edge is behind, or has no consumer."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_source_age_seconds{source="kafka:edge",table="requests"}', values: 3310+60x20}
    alert_rule_test:
      - {alertname: ShardstatSourceStale, eval_time: 9m}
      - alertname: ShardstatSourceStale
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, source: "kafka:edge", table: requests}
            exp_annotations: {summary: "The newest record of kafka:edge is over an hour old."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_source_incomplete_loads{source="kafka:edge",table="requests"}', values: 1x70}
    alert_rule_test:
      - {alertname: ShardstatLoadIncomplete, eval_time: 55m}
      - alertname: ShardstatLoadIncomplete
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: warning, source: "kafka:edge", table: requests}
            exp_annotations: {summary: "A load of kafka:edge has been incomplete for an hour."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_source_rejects{source="kafka:edge",table="requests"}', values: 4x90 6x10}
    alert_rule_test:
      - {alertname: ShardstatRecordsQuarantined, eval_time: 80m}
      - alertname: ShardstatRecordsQuarantined
        eval_time: 95m
        exp_alerts:
          - exp_labels: {severity: warning, source: "kafka:edge", table: requests}
            exp_annotations: {summary: "Records of kafka:edge were quarantined within the last hour."}
  - interval: 1m
    input_series:
      - {series: 'shardstat_defects_total{instance="w0"}', values: 0x10 1x10}
    alert_rule_test:
      - {alertname: ShardstatDefect, eval_time: 8m}
      - alertname: ShardstatDefect
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: w0}
            exp_annotations: {summary: "w0 has logged an internal defect within the last hour."}
