# Alert rules for shardstat. Scrape every node's /metrics; docs/guides/monitoring.md says what to do about each alert.
# Only the catalog's leader reports on the cluster, so those rules drop the labels that change with an election.
groups:
  - name: shardstat-cluster
    rules:
      - alert: ShardstatNoLeader
        expr: shardstat_catalog_has_leader == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Coordinator {{ $labels.instance }} knows no leader, so its writes and queries fail."}
      - alert: ShardstatDataUnavailable
        expr: max without (instance) (shardstat_extents_unavailable) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} extents have no reachable copy, so some queries fail."}
      - alert: ShardstatUnderReplicated
        expr: max without (instance) (shardstat_extents_under_replicated + shardstat_extents_same_zone) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Extents lack a copy, or have all copies in one zone. One more failure may lose data."}
      - alert: ShardstatRepairLacksSpace
        expr: max without (instance) (shardstat_extents_no_space) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} extents wait for a copy, because repairs and moves stop at 80% of a disk."}
      - alert: ShardstatDiskFull
        expr: max without (instance) (shardstat_workers_disk_full) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} workers have a full disk, and take no writes."}
      - alert: ShardstatDiskFailing
        expr: increase(shardstat_store_damaged_copies_total[1h]) > 2
        labels: {severity: warning}
        annotations: {summary: "Worker {{ $labels.instance }} keeps finding damaged copies."}
      - alert: ShardstatClocksDisagree
        expr: min without (instance) (shardstat_catalog_time_confirmed) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "No majority of the clocks agrees, so nothing expires."}
      - alert: ShardstatCertificateExpiring
        expr: min without (instance) (shardstat_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A node's certificate or its authority expires within 30 days."}

  - name: shardstat-sources
    rules:
      - alert: ShardstatSourceGap
        expr: max without (instance) (shardstat_source_gaps) > 0
        labels: {severity: critical}
        annotations: {summary: "Records of {{ $labels.source }} are missing from table {{ $labels.table }}."}
      - alert: ShardstatPartitionStopped
        expr: max without (instance) (shardstat_source_stopped_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A bad message has stopped {{ $value }} partitions of {{ $labels.source }}."}
      - alert: ShardstatTopicLagging
        expr: max without (instance) (shardstat_source_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A partition of {{ $labels.source }} is behind, or has no consumer."}
      - alert: ShardstatSourceStale
        expr: max without (instance) (shardstat_source_age_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The newest record of {{ $labels.source }} is over an hour old."}
      - alert: ShardstatLoadIncomplete
        expr: max without (instance) (shardstat_source_incomplete_loads) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "A load of {{ $labels.source }} has been incomplete for an hour."}
      # The second term covers a source whose first batch has rejects.
      - alert: ShardstatRecordsQuarantined
        expr: >
          max without (instance) (shardstat_source_rejects)
          > (max without (instance) (max_over_time(shardstat_source_rejects[10m] offset 1h)) or 0 * max without (instance) (shardstat_source_rejects))
        labels: {severity: warning}
        annotations: {summary: "Records of {{ $labels.source }} were quarantined within the last hour."}
      - alert: ShardstatDefect
        expr: increase(shardstat_defects_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has logged an internal defect within the last hour."}
