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
