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

  - name: a disk that is filling fast pages while it is still half empty; a steady one does not
    interval: 10s
    input_series:
      - {series: 'weft_node_disk_bytes{node="host-0-0"}', values: 1000x60}
      - {series: 'weft_node_disk_free_bytes{node="host-0-0"}', values: 800-5x60}
      - {series: 'weft_node_disk_bytes{node="host-1-0"}', values: 1000x60}
      - {series: 'weft_node_disk_free_bytes{node="host-1-0"}', values: 300x60}
    alert_rule_test:
      - eval_time: 8m
        alertname: WeftDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: page, node: host-0-0}
            exp_annotations: {summary: "The disk of host-0-0 is over 95% full, or will be full within half an hour. Lower a team's quota, or move a contract."}
