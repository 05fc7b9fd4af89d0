# Prometheus alert rules. Scrape /metrics on every node's admin port, with one job for each cluster.
# operations.md has a runbook entry for each alert. Only the control primary exports vrlog_cluster_*.
groups:
  - name: vrlog
    rules:
      # The second term covers any job name, and targets that service discovery has removed.
      - alert: VrlogClusterDown
        expr: >
          max by (job) (up{job=~".*vrlog.*"}) == 0
          or (count by (job) (last_over_time(vrlog_build_info[1d])) unless count by (job) (vrlog_build_info))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No node answers.}
      # The second term applies while no control primary exports the first.
      - alert: VrlogPartitionUnavailable
        expr: >
          (max by (job) (vrlog_cluster_unavailable_groups) or max by (job) (vrlog_leaderless_replicas)) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: Partitions have no primary.}
      - alert: VrlogControlUnavailable
        expr: max by (job) (vrlog_control_connected) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: The control group has no quorum.}
      - alert: VrlogDiskUnproven
        expr: sum by (job, awaited_node) (vrlog_unproven_replicas) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            Rebooted members cannot prove their disks current.
            {{ with $labels.awaited_node }}Start node {{ . }}, or run{{ else }}Run{{ end }}
            `vrlog node attest-disk` if their disks were not restored.
      - alert: VrlogReplicasDiverged
        expr: >
          max by (job) (vrlog_cluster_digest_mismatches) > 0
          or sum by (job) (increase(vrlog_checksum_mismatches_total[1h])) > 0
        labels: {severity: critical}
        annotations: {summary: Replicas of a group disagree.}
      - alert: VrlogDiskFailed
        expr: vrlog_disk_failed == 1
        labels: {severity: warning}
        annotations: {summary: "The node runs without its disk {{ $labels.data_directory }}."}
      - alert: VrlogDiskFull
        expr: vrlog_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: The node refuses appends for lack of disk space.}
      - alert: VrlogNodeImpaired
        expr: max_over_time(vrlog_node_problem{fails_appends="true",problem!="disk_space"}[1m]) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: The node has a problem that can fail appends.}
      - alert: VrlogNodeWarning
        expr: vrlog_node_problem{fails_appends="false",problem!="disk_failure"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: The node serves despite a problem of its environment.}
      - alert: VrlogNodeDown
        expr: >
          max by (job) (vrlog_cluster_nodes - vrlog_cluster_live_nodes) > 0
          or (count by (job) (up == 0) and count by (job) (vrlog_build_info))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: Nodes are down.}
      - alert: VrlogPartitionDegraded
        expr: max by (job) (vrlog_cluster_unhealthy_groups) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: Partitions have a replica that is not in sync.}
      - alert: VrlogDiskSpaceLow
        expr: >
          vrlog_disk_available_bytes / vrlog_disk_size_bytes < 0.15
          or vrlog_disk_available_inodes / vrlog_disk_inodes < 0.15
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Less than 15% of the data file system is available.}
      - alert: VrlogDiskFillingUp
        expr: vrlog_disk_seconds_until_full < 3 * 24 * 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "At the present rate {{ $labels.data_directory }} is full in {{ $value | humanizeDuration }}."
      - alert: VrlogRebuildLacksSpace
        expr: vrlog_cluster_rebuild_shortfall_bytes > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Replicas cannot be rebuilt without {{ $value | humanize1024 }}B more disk space."}
      - alert: VrlogNodeLossWouldNotFit
        expr: vrlog_cluster_node_loss_shortfall_bytes > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A rebuild of the largest node would lack {{ $value | humanize1024 }}B."}
      - alert: VrlogRackLossWouldNotFit
        expr: vrlog_cluster_rack_loss_shortfall_bytes > 0
        for: 30m
        labels: {severity: info}
        annotations: {summary: "A rebuild of the largest rack would lack {{ $value | humanize1024 }}B."}
      - alert: VrlogReplicaForked
        expr: vrlog_forked_replicas > 0
        labels: {severity: critical}
        annotations: {summary: A replica has stopped because its peers have committed another history.}
      - alert: VrlogDataDamaged
        expr: >-
          vrlog_damaged_replicas > 0 or increase(vrlog_damaged_ranges_total[1h]) > 0
          or increase(vrlog_damaged_files_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: The node found damaged data on its disk.}
      - alert: VrlogDiskLatencyHigh
        expr: histogram_quantile(0.99, rate(vrlog_wal_write_latency_seconds_bucket[5m])) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations: {summary: The p99 of WAL writes exceeds 20 ms.}
      - alert: VrlogAppendLatencyHigh
        expr: histogram_quantile(0.99, rate(vrlog_append_latency_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: The p99 of appends exceeds 50 ms.}
      # An example. Set the threshold for each group, and exclude groups that are stopped on purpose.
      - alert: VrlogConsumerGroupLagging
        expr: max by (job, group) (last_over_time(vrlog_consumer_group_lag_records[3m])) > 1e6
        for: 15m
        labels: {severity: warning}
        annotations: {summary: A consumer group is more than a million records behind.}
      - alert: VrlogViewChangesFrequent
        expr: increase(vrlog_view_changes_total[10m]) > 10 * sum without (role) (vrlog_replicas)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: The node's replicas change views more than once a minute.}
      - alert: VrlogTransactionOpen
        expr: vrlog_oldest_transaction_age_seconds > 20 * 60
        labels: {severity: warning}
        annotations: {summary: An open transaction has held readers back for 20 minutes.}
      - alert: VrlogPeerRefused
        expr: increase(vrlog_peer_refusals_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: A peer handshake was refused.}
      - alert: VrlogRollBlocked
        expr: >
          max by (job) (vrlog_cluster_blocked_builds) > 0
          or max by (job) (vrlog_cluster_roll_paused * vrlog_cluster_permit_waiters) > 0
          or max by (job) (vrlog_cluster_roll_paused * vrlog_cluster_roll_nodes) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: A roll is paused or its build failed.}
      - alert: VrlogBuildsMixed
        expr: count by (job) (count by (job, build_id) (vrlog_build_info)) > 1
        for: 1d
        labels: {severity: warning}
        annotations: {summary: Nodes have run different builds for a day.}
      - alert: VrlogUpgradeNotFinalized
        expr: min by (job) (vrlog_max_format_version) > max by (job) (vrlog_format_version)
        for: 7d
        labels: {severity: warning}
        annotations: {summary: Every node has supported a newer format version for a week.}
      - alert: VrlogCertificateExpiring
        expr: min by (job, instance) (vrlog_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: The node's or the CA's certificate expires within 30 days.}
