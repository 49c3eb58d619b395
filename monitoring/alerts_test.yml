# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: a group with one dead and one unready host is down; one with a ready host is not
    interval: 10s
    input_series:
      - {series: 'up{job="weft", role="host", group="0", node="host-0-0"}', values: 0x6}
      - {series: 'up{job="weft", role="host", group="0", node="host-0-1"}', values: 1x6}
      - {series: 'weft_node_ready{job="weft", role="host", group="0", node="host-0-1"}', values: 0x6}
      - {series: 'up{job="weft", role="host", group="1", node="host-1-0"}', values: 1x6}
      - {series: 'weft_node_ready{job="weft", role="host", group="1", node="host-1-0"}', values: 1x6}
      - {series: 'weft_sequencer_leader{job="weft", node="sequencer-0"}', values: 1x6}
    alert_rule_test:
      - eval_time: 1m
        alertname: WeftGroupDown
        exp_alerts:
          - exp_labels: {severity: page, group: "0"}
            exp_annotations: {summary: Group 0 has no ready host. Transactions that touch it wait.}
      - {eval_time: 1m, alertname: WeftNoLeader, exp_alerts: []}
