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

  - name: a disk that is filling fast pages while it is still half empty, once for all its nodes; a steady one does not
    interval: 10s
    input_series:
      - {series: 'weft_node_disk_bytes{node="host-0-0", instance="a1:7101", disk="/data"}', values: 1000x60}
      - {series: 'weft_node_disk_free_bytes{node="host-0-0", instance="a1:7101", disk="/data"}', values: 800-5x60}
      - {series: 'weft_node_disk_bytes{node="host-2-0", instance="a1:7103", disk="/data"}', values: 1000x60}
      - {series: 'weft_node_disk_free_bytes{node="host-2-0", instance="a1:7103", disk="/data"}', values: 800-5x60}
      - {series: 'weft_node_disk_bytes{node="host-1-0", instance="a1:7105", disk="/"}', values: 1000x60}
      - {series: 'weft_node_disk_free_bytes{node="host-1-0", instance="a1:7105", disk="/"}', values: 300x60}
    alert_rule_test:
      - eval_time: 8m
        alertname: WeftDiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: page, machine: a1, disk: /data}
            exp_annotations: {summary: "The disk /data of a1 is over 95% full, or will be full within half an hour. Lower a team's quota, or run \"weft balance\"."}

  - name: a log that stands still is blamed on its cause, if that is known; a follower that is cut off is no news
    interval: 10s
    input_series:
      - {series: 'weft_sequencer_leader{node="sequencer-0"}', values: 1x6}
      - {series: 'weft_sequencer_still_seconds{node="sequencer-0"}', values: 0+10x6}
      - {series: 'weft_sequencer_still_because{node="sequencer-0", cause="followers"}', values: 0 1 1 1 0 0 0}
      - {series: 'weft_sequencer_still_because{node="sequencer-0", cause="disk"}', values: 0x6}
      - {series: 'weft_sequencer_leader{node="sequencer-1"}', values: 0x6}
      - {series: 'weft_sequencer_still_seconds{node="sequencer-1"}', values: 0+10x6}
    alert_rule_test:
      - {eval_time: 10s, alertname: WeftLogStandsStill, exp_alerts: []}
      - eval_time: 30s
        alertname: WeftLogStandsStill
        exp_alerts:
          - exp_labels: {severity: page, node: sequencer-0, cause: followers}
            exp_annotations: {summary: 'sequencer-0 leads, but the log stands still. Cause: followers. "weft status" says more.'}
      - eval_time: 1m
        alertname: WeftLogStandsStill
        exp_alerts:
          - exp_labels: {severity: page, node: sequencer-0, cause: unknown}
            exp_annotations: {summary: 'sequencer-0 leads, but the log stands still. Cause: unknown. "weft status" says more.'}

  - name: transactions that grow old or keep going void, and a gateway that is ready but silent
    interval: 10s
    input_series:
      - {series: 'weft_sequencer_leader{node="sequencer-0"}', values: 1x6}
      - {series: 'weft_sequencer_oldest_unfinished_seconds{node="sequencer-0", waits_for="its outcome from group 2"}', values: 0+10x6}
      - {series: 'weft_sequencer_most_voids{node="sequencer-0"}', values: 0 4 8x4}
      - {series: 'weft_sequencer_gateway_silent_seconds{node="sequencer-0", gateway="gateway-0"}', values: 0+10x6}
      - {series: 'weft_sequencer_gateway_silent_seconds{node="sequencer-0", gateway="gateway-1"}', values: 0+10x6}
      - {series: 'weft_node_ready{node="gateway-0"}', values: 1x6}
    alert_rule_test:
      - eval_time: 1m
        alertname: WeftSavedTransactionsWait
        exp_alerts:
          - exp_labels: {severity: page, node: sequencer-0, waits_for: its outcome from group 2}
            exp_annotations: {summary: A saved transaction has waited 1m 0s for its outcome from group 2. "weft status" names it.}
      - eval_time: 1m
        alertname: WeftRepeatedVoids
        exp_alerts:
          - exp_labels: {severity: ticket, node: sequencer-0}
            exp_annotations: {summary: 'Saved transactions keep going void, up to 8 times, and then need an exact attempt. "weft status" names one and its contract.'}
      - eval_time: 1m
        alertname: WeftGatewaySilent
        exp_alerts:
          - exp_labels: {severity: page, node: sequencer-0, gateway: gateway-0}
            exp_annotations: {summary: "gateway-0 says that it is ready, but nothing from it reaches the log."}

  - name: history's store goes away, and the log waits for it
    interval: 1m
    input_series:
      - {series: 'weft_history_store_up{node="history-0"}', values: 1 0x10}
      - {series: 'weft_relay_unsealed_blocks{node="sequencer-0"}', values: 0+600x11}
    alert_rule_test:
      - eval_time: 3m
        alertname: WeftHistoryStoreAway
        exp_alerts:
          - exp_labels: {severity: page, node: history-0}
            exp_annotations: {summary: "history-0 can't use history's store. Old receipts may get errors, and nothing is pruned meanwhile."}
      - {eval_time: 3m, alertname: WeftHistoryBehind, exp_alerts: []}
      - eval_time: 8m
        alertname: WeftHistoryBehind
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'Over five minutes of the log are not sealed. Disks are filling, and new transactions will be refused before they are full.'}

  - name: one forerunner falls behind, one keeps up, and one is not asked
    interval: 10s
    input_series:
      - {series: 'weft_forerunner_lag_seconds_count{node="forerunner-0"}', values: 0+100x48}
      - {series: 'weft_forerunner_lag_seconds_sum{node="forerunner-0"}', values: 0+5x48}
      - {series: 'weft_forerunner_lag_seconds_count{node="forerunner-1"}', values: 0+10000x48}
      - {series: 'weft_forerunner_lag_seconds_sum{node="forerunner-1"}', values: 0+20x48}
      - {series: 'weft_forerunner_lag_seconds_count{node="forerunner-2"}', values: 7x48}
      - {series: 'weft_forerunner_lag_seconds_sum{node="forerunner-2"}', values: 1x48}
    alert_rule_test:
      - {eval_time: 3m, alertname: WeftForerunnerBehind, exp_alerts: []}
      - eval_time: 7m
        alertname: WeftForerunnerBehind
        exp_alerts:
          - exp_labels: {severity: ticket, node: forerunner-0}
            exp_annotations: {summary: "The forerunner on forerunner-0 is too far behind to be of use. Look at its cores and at its relay."}

  - name: a backup that is not renewed is reported, though one history node has missed the news
    interval: 1m
    input_series:
      - {series: 'weft_backup_due_timestamp_seconds{node="history-0"}', values: 1800x60}
      - {series: 'weft_backup_due_timestamp_seconds{node="history-1"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 40m, alertname: WeftBackupOverdue, exp_alerts: []}
      - eval_time: 50m
        alertname: WeftBackupOverdue
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: 'The newest whole backup is too old, or there is none. See whether "weft backup" runs, and what it logs.'}

  - name: a backlog that drains is no news, nor is a small one; one that stays pages
    interval: 10s
    input_series:
      - {series: 'weft_gateway_backlog{node="gateway-0"}', values: 0x3 90000-5000x17 0x9 4000x12}
      - {series: 'weft_gateway_backlog{node="gateway-1"}', values: 50x44}
    alert_rule_test:
      - {eval_time: 2m, alertname: WeftBacklogDoesNotShrink, exp_alerts: []}
      - {eval_time: 5m, alertname: WeftBacklogDoesNotShrink, exp_alerts: []}
      - eval_time: 7m
        alertname: WeftBacklogDoesNotShrink
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: '4050 transactions have waited for over a second, and their number does not fall. "weft status" says what they wait for.'}

  - name: a client that makes only its own transactions slow pages nobody, until others are slow too
    interval: 10s
    input_series:
      - {series: 'weft_gateway_backlog{node="gateway-0"}', values: 4000x120}
      - {series: 'weft_gateway_ordinary_backlog{node="gateway-0"}', values: 0x60 1x59}
      - {series: 'weft_gateway_step_seconds_bucket{step="total", le="2"}', values: 0+0x120}
      - {series: 'weft_gateway_step_seconds_bucket{step="total", le="+Inf"}', values: 0+10x120}
      - {series: 'weft_gateway_ordinary_seconds_bucket{le="0.064"}', values: 0x40 10+10x19 200x59}
      - {series: 'weft_gateway_ordinary_seconds_bucket{le="2"}', values: 0x40 10+10x79}
      - {series: 'weft_gateway_ordinary_seconds_bucket{le="+Inf"}', values: 0x40 10+10x79}
      - {series: 'weft_gateway_ordinary_seconds_count', values: 0x40 10+10x79}
      - {series: 'weft_rpc_limited_total{node="gateway-0", limit="batch size"}', values: 0+100x120}
      - {series: 'weft_rpc_limited_total{node="gateway-0", limit="reply size"}', values: 0+100x120}
    alert_rule_test:
      - {eval_time: 10m, alertname: WeftBacklogDoesNotShrink, exp_alerts: []}
      - {eval_time: 10m, alertname: WeftSlowReceipts, exp_alerts: []}
      - {eval_time: 10m, alertname: WeftGatewayFull, exp_alerts: []}
      - eval_time: 18m
        alertname: WeftBacklogDoesNotShrink
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: '4000 transactions have waited for over a second, and their number does not fall. "weft status" says what they wait for.'}
      - eval_time: 18m
        alertname: WeftSlowReceipts
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: The p99 from send to receipt is 2s.}

  - name: a host finds a wrong settlement, and its source is stopped
    interval: 1m
    input_series:
      - {series: 'weft_host_settlements_differing_total{node="host-0-0"}', values: 0 0 1x20}
      - {series: 'weft_sequencer_quarantined_nodes{node="sequencer-0"}', values: 0 0 1x20}
    alert_rule_test:
      - {eval_time: 1m, alertname: WeftNodeInQuarantine, exp_alerts: []}
      - eval_time: 2m
        alertname: WeftSettlementDiffers
        exp_alerts:
          - exp_labels: {severity: page, node: host-0-0}
            exp_annotations: {summary: host-0-0 has found a settlement that differs from another result. See docs/quarantine.md.}
      - eval_time: 20m
        alertname: WeftNodeInQuarantine
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'A node gave a wrong result and was stopped. "weft status" names it; see docs/quarantine.md.'}

  - name: two machines differ
    interval: 1m
    input_series:
      - {series: 'weft_node_awaits_third_machine{node="gateway-0"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: WeftAwaitsThirdMachine, exp_alerts: []}
      - eval_time: 2m
        alertname: WeftAwaitsThirdMachine
        exp_alerts:
          - exp_labels: {severity: page, node: gateway-0}
            exp_annotations: {summary: "Two machines differ on a result, and gateway-0 waits for a third. See docs/quarantine.md."}

  - name: one clock that is ahead pages nobody; most do
    interval: 1m
    input_series:
      - {series: 'weft_node_ready{node="sequencer-0"}', values: 1x6}
      - {series: 'weft_node_ready{node="sequencer-1"}', values: 1x6}
      - {series: 'weft_node_ready{node="sequencer-2"}', values: 1x6}
      - {series: 'weft_sequencer_clock_error_seconds{node="sequencer-0"}', values: 20x6}
      - {series: 'weft_sequencer_clock_error_seconds{node="sequencer-1"}', values: 0 0 0 20 20 20 20}
      - {series: 'weft_sequencer_clock_error_seconds{node="sequencer-2"}', values: 0x6}
    alert_rule_test:
      - {eval_time: 2m, alertname: WeftTimeIsBehind, exp_alerts: []}
      - eval_time: 5m
        alertname: WeftTimeIsBehind
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 'block.timestamp is behind most sequencers'' clocks. If they are right, run "weft time confirm".'}

  - name: a question pages only if nothing else settles it
    interval: 30s
    input_series:
      - {series: 'weft_node_questions{node="sequencer-0"}', values: 0 1 0 1 1 1}
    alert_rule_test:
      - {eval_time: 2m, alertname: WeftQuestion, exp_alerts: []}
      - eval_time: 150s
        alertname: WeftQuestion
        exp_alerts:
          - exp_labels: {severity: page, node: sequencer-0}
            exp_annotations: {summary: sequencer-0 waits for an answer from the operator. "weft confirm" shows its question.}

  - name: a scrape without its token is reported, since it lacks the teams
    interval: 1m
    input_series:
      - {series: 'weft_node_private_metrics_hidden{node="sequencer-0"}', values: 1x12}
      - {series: 'weft_node_private_metrics_hidden{node="sequencer-1"}', values: 1x12}
      - {series: 'weft_node_private_metrics_hidden{node="sequencer-2"}', values: 0x12}
    alert_rule_test:
      - eval_time: 11m
        alertname: WeftTeamsHidden
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: '2 nodes are scraped without their tokens, and hide teams and contracts, so WeftTeamNearQuota may not fire. Run "weft certs", and copy prometheus.json again.'}
