# Unit tests of the alert rules, for `promtool test rules`.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 5m

tests:
  - name: A cluster is down if its targets fail or vanish, or have never answered.
    interval: 1m
    input_series:
      - {series: 'up{job="failed"}', values: 1x10 0x20}
      - {series: 'vrlog_build_info{job="failed"}', values: 1x10 stale}
      - {series: 'vrlog_build_info{job="vanished"}', values: 1x10 stale}
      - {series: 'up{job="vrlog"}', values: _x11 0x20}
      - {series: 'up{job="another-service"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 10m, alertname: VrlogClusterDown, exp_alerts: []}
      - eval_time: 20m
        alertname: VrlogClusterDown
        exp_alerts:
          - {exp_labels: {job: failed, severity: critical}, exp_annotations: &down {summary: No node answers.}}
          - {exp_labels: {job: vanished, severity: critical}, exp_annotations: *down}
          - {exp_labels: {job: vrlog, severity: critical}, exp_annotations: *down}

  - name: Few inodes are low space, unless the file system has no limit.
    interval: 1m
    input_series:
      - {series: 'vrlog_disk_inodes{instance="ext4"}', values: 100x30}
      - {series: 'vrlog_disk_available_inodes{instance="ext4"}', values: 14x30}
      - {series: 'vrlog_disk_inodes{instance="btrfs"}', values: 0x30}
      - {series: 'vrlog_disk_available_inodes{instance="btrfs"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="VrlogDiskSpaceLow",instance="ext4"}', value: 1}]

  - name: No alert fires in the first, healthy hour. The faults that follow fire every other alert within a day.
    interval: 1m
    input_series:
      - {series: vrlog_cluster_unavailable_groups, values: 0x60 1x1600}
      - {series: vrlog_cluster_unhealthy_groups, values: 0x60 1x1600}
      - {series: vrlog_cluster_digest_mismatches, values: 0x60 1x1600}
      - {series: vrlog_cluster_nodes, values: 3x1661}
      - {series: vrlog_cluster_live_nodes, values: 3x60 2x1600}
      - {series: vrlog_cluster_roll_paused, values: 1x1661}
      - {series: vrlog_cluster_permit_waiters, values: 0x60 2x1600}
      - {series: vrlog_control_connected, values: 1x60 0x1600}
      - {series: 'vrlog_consumer_group_lag_records{group="a"}', values: 1000x60 2000000x1600}
      - {series: vrlog_disk_failed, values: 0x60 1x1600}
      - {series: vrlog_disk_full, values: 0x60 1x1600}
      - {series: vrlog_disk_seconds_until_full, values: 300000x60 200000x1600}
      - {series: vrlog_cluster_rebuild_shortfall_bytes, values: 0x60 1x1600}
      - {series: vrlog_cluster_node_loss_shortfall_bytes, values: 0x60 1x1600}
      - {series: vrlog_cluster_rack_loss_shortfall_bytes, values: 0x60 1x1600}
      - {series: 'vrlog_node_problem{fails_appends="true"}', values: 0x60 1x1600}
      - {series: 'vrlog_node_problem{fails_appends="false"}', values: 0x60 1x1600}
      - {series: vrlog_disk_size_bytes, values: 100x1661}
      - {series: vrlog_disk_available_bytes, values: 16x60 14x1600}
      - {series: 'vrlog_unproven_replicas{awaited_node="2"}', values: _x61 1x1600}
      - {series: vrlog_forked_replicas, values: 0x60 1x1600}
      - {series: vrlog_damaged_replicas, values: 0x60 1x1600}
      - {series: 'vrlog_wal_write_latency_seconds_bucket{le="0.01"}', values: 0+9x60 540x1600}
      - {series: 'vrlog_wal_write_latency_seconds_bucket{le="1"}', values: 0+9x1661}
      - {series: 'vrlog_wal_write_latency_seconds_bucket{le="+Inf"}', values: 0+9x1661}
      - {series: 'vrlog_append_latency_seconds_bucket{le="0.01"}', values: 0+9x60 540x1600}
      - {series: 'vrlog_append_latency_seconds_bucket{le="1"}', values: 0+9x1661}
      - {series: 'vrlog_append_latency_seconds_bucket{le="+Inf"}', values: 0+9x1661}
      - {series: 'vrlog_replicas{role="backup"}', values: 5x1661}
      - {series: vrlog_view_changes_total, values: 0+1x60 60+10x1600}
      - {series: vrlog_oldest_transaction_age_seconds, values: 0x60 60+60x1600}
      - {series: vrlog_peer_refusals_total, values: 0x60 1+1x1600}
      - {series: 'vrlog_build_info{build_id="a"}', values: 1x1661}
      - {series: 'vrlog_build_info{build_id="b"}', values: _x61 1x1600}
      - {series: vrlog_format_version, values: 1x1661}
      - {series: vrlog_max_format_version, values: 1x60 2x1600}
      - {series: vrlog_certificate_expiry_timestamp_seconds, values: 2600000x1661}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 1d3h, exp_samples: [{value: 26}]}
