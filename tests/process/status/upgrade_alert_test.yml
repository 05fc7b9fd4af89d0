# Separate from alerts_test.yml, whose evaluation_interval would make ten days slow.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 1h

tests:
  - name: An upgrade is reported a week after the last node, until it is finalized.
    interval: 5m
    input_series:
      - {series: 'vrlog_max_format_version{job="a",instance="1"}', values: 2x3000}
      - {series: 'vrlog_max_format_version{job="a",instance="2"}', values: 1x287 2x2712}
      - {series: 'vrlog_format_version{job="a",instance="1"}', values: 1x2700 2x299}
    alert_rule_test:
      - {eval_time: 7d12h, alertname: VrlogUpgradeNotFinalized, exp_alerts: []}
      - eval_time: 9d
        alertname: VrlogUpgradeNotFinalized
        exp_alerts:
          - exp_labels: {job: a, severity: warning}
            exp_annotations: {summary: Every node has supported a newer format version for a week.}
      - {eval_time: 10d, alertname: VrlogUpgradeNotFinalized, exp_alerts: []}

  # Bug 5212.
  - name: A paused roll is reported although no node waits for a permit. A pause without a roll is not.
    interval: 5m
    input_series:
      - {series: 'vrlog_cluster_roll_paused{job="a"}', values: 1x60}
      - {series: 'vrlog_cluster_permit_waiters{job="a"}', values: 0x60}
      - {series: 'vrlog_cluster_roll_nodes{job="a"}', values: 0x30 9x29}
    alert_rule_test:
      - {eval_time: 2h, alertname: VrlogRollBlocked, exp_alerts: []}
      - eval_time: 4h
        alertname: VrlogRollBlocked
        exp_alerts:
          - exp_labels: {job: a, severity: warning}
            exp_annotations: {summary: A roll is paused or its build failed.}
