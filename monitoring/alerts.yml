# "page" means that transactions are held up or in doubt now; "ticket", that they soon could be.
groups:
  - name: weft
    rules:
      # 1 for a node that does its job; 0 for one that does not, or that does not answer.
      - record: weft:ready
        expr: weft_node_ready or up{job="weft"} * 0

      - alert: WeftNoLeader
        expr: absent(weft_sequencer_leader == 1)
        for: 20s
        labels: {severity: page}
        annotations:
          summary: No sequencer leads, so nothing can be saved. "weft status" says what each one waits for.

      - alert: WeftLogStandsStill
        expr: |
          weft_sequencer_still_because == 1 and on (node) weft_sequencer_still_seconds > 10
          or on (node) label_replace(weft_sequencer_still_seconds > 10 and on (node) weft_sequencer_leader == 1, "cause", "unknown", "", "")
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} leads, but the log stands still. Cause: {{ $labels.cause }}. \"weft status\" says more."

      - alert: WeftSavedTransactionsWait
        expr: weft_sequencer_oldest_unfinished_seconds > 30 and on (node) weft_sequencer_leader == 1
        labels: {severity: page}
        annotations:
          summary: A saved transaction has waited {{ $value | humanizeDuration }} for {{ $labels.waits_for }}. "weft status" names it.

      - alert: WeftRepeatedVoids
        expr: weft_sequencer_most_voids >= 8 and on (node) weft_sequencer_leader == 1
        for: 20s
        labels: {severity: ticket}
        annotations:
          summary: Saved transactions keep going void, up to {{ $value }} times, and then need an exact attempt. "weft status" names one and its contract.

      - alert: WeftGatewaySilent
        expr: |
          weft_sequencer_gateway_silent_seconds > 10 and on (node) weft_sequencer_leader == 1
          and on (gateway) label_replace(weft_node_ready == 1, "gateway", "$1", "node", "(.*)")
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.gateway }} says that it is ready, but nothing from it reaches the log."

      - alert: WeftQuestion
        expr: weft_node_questions > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} waits for an answer from the operator. \"weft confirm\" shows its question."

      - alert: WeftFork
        expr: weft_node_forked == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has stopped, because its log differs from another node's. See docs/upgrades.md."

      - alert: WeftWrongClock
        expr: abs(weft_sequencer_clock_error_seconds) > 5 and on (node) weft_node_ready == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.node }} is {{ $value | humanizeDuration }} off the log's time.

      - alert: WeftTimeIsBehind
        expr: count(weft_sequencer_clock_error_seconds > 5 and on (node) weft_node_ready == 1) > count(weft_sequencer_clock_error_seconds and on (node) weft_node_ready == 1) / 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: block.timestamp is behind most sequencers' clocks. If they are right, run "weft time confirm".

      - alert: WeftUpgradeUnfinished
        expr: max(weft_node_newest_rules) > max(weft_sequencer_rules)
        for: 7d
        labels: {severity: ticket}
        annotations:
          summary: For a week some nodes have known newer rules than the log follows. Run "weft upgrade", or go back.

      - alert: WeftGroupDown
        expr: sum by (group) (weft:ready{role="host"}) == 0
        for: 20s
        labels: {severity: page}
        annotations:
          summary: Group {{ $labels.group }} has no ready host. Transactions that touch it wait.

      - alert: WeftNoGateway
        expr: sum(weft:ready{role="gateway"}) == 0
        for: 20s
        labels: {severity: page}
        annotations:
          summary: No gateway is ready.

      # This and the next are silent while the only slow transactions are heavy, or wait for a nonce or their quota.
      # A client can still make its light ones slow, as behind its own heavy one (bug 751).
      - alert: WeftSlowReceipts
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(weft_gateway_step_seconds_bucket{step="total"}[2m]))) > 0.1
          unless (histogram_quantile(0.99, sum by (le) (rate(weft_gateway_ordinary_seconds_bucket[2m]))) <= 0.1 or sum(rate(weft_gateway_ordinary_seconds_count[2m])) == 0)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The p99 from send to receipt is {{ $value | humanizeDuration }}.

      # A pause leaves a backlog too, which must then drain.
      - alert: WeftBacklogDoesNotShrink
        expr: |
          sum(weft_gateway_backlog) > 100 and sum(weft_gateway_backlog) > 0.9 * sum(weft_gateway_backlog offset 30s)
          unless sum(max_over_time(weft_gateway_ordinary_backlog[30s])) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $value }} transactions have waited for over a second, and their number does not fall. "weft status" says what they wait for.'

      - alert: WeftGroupBehind
        expr: min by (group) (weft_host_backlog) > 5000
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Every host of group {{ $labels.group }} has at least {{ $value }} entries to run.

      - alert: WeftForerunnerBehind
        expr: rate(weft_forerunner_lag_seconds_sum[1m]) / rate(weft_forerunner_lag_seconds_count[1m]) > 0.025
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The forerunner on {{ $labels.node }} is too far behind to be of use. Look at its cores and at its relay.

      - alert: WeftHostsDisagree
        expr: increase(weft_host_outvoted_total[15m]) + increase(weft_host_contradictions_total[15m]) + increase(weft_host_diverged_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} and other nodes differ on a result. Keep their logs and disks."

      - alert: WeftNodeInQuarantine
        expr: max(weft_sequencer_quarantined_nodes) > 0
        labels: {severity: page}
        annotations:
          summary: 'A node gave a wrong result and was stopped. "weft status" names it; see docs/quarantine.md.'

      - alert: WeftAwaitsThirdMachine
        expr: weft_node_awaits_third_machine > 0
        labels: {severity: page}
        annotations:
          summary: "Two machines differ on a result, and {{ $labels.node }} waits for a third. See docs/quarantine.md."

      - alert: WeftSettlementDiffers
        expr: increase(weft_host_settlements_differing_total[15m]) > 0 or increase(weft_sequencer_spared_suspects_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has found a settlement that differs from another result. See docs/quarantine.md."

      - alert: WeftDamagedDisk
        expr: increase(weft_host_corrupt_total[1h]) > 0 or max_over_time(weft_relay_damaged[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} found its store or archive damaged, and replaces it."

      - alert: WeftNodeNotReady
        expr: weft:ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is down or not ready. Its /readyz says why."

      - alert: WeftLastHost
        expr: sum by (group) (weft:ready{role="host"}) == 1 and count by (group) (weft:ready{role="host"}) > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: Group {{ $labels.group }} has only one ready host.

      - alert: WeftRestarting
        expr: changes(process_start_time_seconds{job="weft"}[15m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps restarting."

      - alert: WeftLeaderFlapping
        expr: max(increase(weft_sequencer_leader_changes_total[15m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: The leader keeps changing. Look at the sequencers' disks and links.

      - alert: WeftSlowDisk
        expr: histogram_quantile(0.99, sum by (le, node) (rate(weft_sequencer_sync_seconds_bucket[5m]))) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} takes {{ $value | humanizeDuration }} to sync its log."

      - alert: WeftRecomputing
        expr: sum(rate(weft_host_recomputed_total[2m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Hosts keep running other groups' entries, so some group is slow or hard to reach.

      - alert: WeftManyVoids
        expr: sum(rate(weft_gateway_voids_total[5m])) + sum(rate(weft_lane_voids_total[5m])) > 0.1 * sum(rate(weft_gateway_transactions_total[5m])) + 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: There is more than one void attempt for every ten transactions. Each was mispredicted, and is tried again.

      - alert: WeftGatewayFull
        expr: sum by (node, limit) (rate(weft_rpc_limited_total{limit!~"rate|key|request size|batch size|reply size"}[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} turns calls away at its limit on {{ $labels.limit }}."

      # One series for each disk, however many nodes are on it.
      - record: weft:disk_bytes
        expr: max by (machine, disk) (label_replace(weft_node_disk_bytes, "machine", "$1", "instance", "(.*):[0-9]+"))
      - record: weft:disk_free_bytes
        expr: min by (machine, disk) (label_replace(weft_node_disk_free_bytes, "machine", "$1", "instance", "(.*):[0-9]+"))

      - alert: WeftDiskFilling
        expr: weft:disk_free_bytes < 0.2 * weft:disk_bytes or weft:disk_free_bytes < 0.5 * weft:disk_bytes and predict_linear(weft:disk_free_bytes[30m], 6 * 3600) < 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk {{ $labels.disk }} of {{ $labels.machine }} is over 80% full, or will be full within six hours. \"weft status\" shows the largest contracts and teams."

      - alert: WeftDiskNearlyFull
        expr: weft:disk_free_bytes < 0.05 * weft:disk_bytes or predict_linear(weft:disk_free_bytes[5m], 1800) < 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The disk {{ $labels.disk }} of {{ $labels.machine }} is over 95% full, or will be full within half an hour. Lower a team's quota, or run \"weft balance\"."

      - alert: WeftGroupFull
        expr: max(weft_sequencer_full_groups) > 0
        labels: {severity: page}
        annotations:
          summary: 'Groups whose disks are full, and that take no more state: {{ $value }}. Add machines, and run "weft balance".'

      - alert: WeftTeamNearQuota
        expr: max by (team) (weft_team_state_bytes) > 0.9 * max by (team) (weft_team_state_quota_bytes)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Team {{ $labels.team }} has used over nine tenths of its quota of state.

      - alert: WeftTeamsHidden
        expr: count(weft_node_private_metrics_hidden == 1) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $value }} nodes are scraped without their tokens, and hide teams and contracts, so WeftTeamNearQuota may not fire. Run "weft certs", and copy prometheus.json again.'

      - alert: WeftHistoryStoreAway
        expr: weft_history_store_up == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} can't use history's store. Old receipts may get errors, and nothing is pruned meanwhile."

      - alert: WeftHistoryBehind
        expr: min(weft_relay_unsealed_blocks) > 3000
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Over five minutes of the log are not sealed. Disks are filling, and new transactions will be refused before they are full.

      - alert: WeftBackupOverdue
        expr: time() > max(weft_backup_due_timestamp_seconds)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The newest whole backup is too old, or there is none. See whether "weft backup" runs, and what it logs.

      - alert: WeftAbsentHostFallsBehind
        expr: max(weft_relay_absent_host_percent) > 50
        labels: {severity: page}
        annotations:
          summary: Relays will soon prune what an absent host lacks, and there is no history. Start or replace that host.

      - alert: WeftTransactionsRefused
        expr: weft_relay_full == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has no more room for the log: its disk is nearly full, or too much waits for history. If it leads, new transactions are refused."

      - alert: WeftHistoryIncomplete
        expr: weft_history_missing_blocks > 0 or weft_history_damaged_objects > 0 or weft_history_contradictions_total > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The history of {{ $labels.node }} has a gap or damage, or differs from what hosts computed. \"weft status\" and its log say more."

      - alert: WeftCompiledTracesAtFault
        expr: weft_trace_faults_total > 0
        labels: {severity: page}
        annotations:
          summary: "A run on {{ $labels.node }} differed from the interpreter's. Set WEFT_TRACES=off on all nodes, run \"weft verify\", and report that node's log."
