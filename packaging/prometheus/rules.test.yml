# For `promtool test rules`. In each test the alert must fire for the instance `bad`, and not for `good`.
rule_files: [rules.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="bad", job="splitmesh-office"}', values: '1x9 0x20'}
      - {series: 'up{instance="good", job="splitmesh-office"}', values: '1x17 0x9'}
      - {series: 'up{instance="good", job="other"}', values: '0x30'}
    alert_rule_test:
      - alertname: SplitmeshDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical, job: "splitmesh-office"}
            exp_annotations: {summary: "The node does not answer, or refuses the token."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_failed_messages_total{instance="bad", reason="deadline"}', values: '0x9 1x20'}
      - {series: 'splitmesh_failed_messages_total{instance="good", reason="deadline"}', values: '3x30'}
      - {series: 'splitmesh_failed_messages_total{instance="good", reason="cancelled"}', values: '0+1x30'}
      - {series: 'splitmesh_uptime_seconds{instance="good"}', values: '9000+60x30'}
    alert_rule_test:
      - alertname: SplitmeshMessagesFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical, reason: "deadline"}
            exp_annotations: {summary: "Sent mail has failed: deadline. The log names each message."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_failed_messages_total{instance="bad", reason="deadline"}', values: '_x15 1x15'}
      - {series: 'splitmesh_uptime_seconds{instance="bad"}', values: '_x15 10+60x15'}
      - {series: 'splitmesh_failed_messages_total{instance="good", reason="deadline"}', values: '_x15 0x15'}
      - {series: 'splitmesh_uptime_seconds{instance="good"}', values: '_x15 10+60x15'}
    alert_rule_test:
      - alertname: SplitmeshMessagesFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical, reason: "deadline"}
            exp_annotations: {summary: "Sent mail has failed: deadline. The log names each message."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_safe_plan{instance="bad"}', values: '0x30'}
      - {series: 'splitmesh_safe_plan{instance="good"}', values: '1x17 0x9'}
      - {series: 'splitmesh_safe_plan{instance="cut off"}', values: '1x30'}
      - {series: 'splitmesh_serving{instance="cut off"}', values: '0x30'}
    alert_rule_test:
      - alertname: SplitmeshCannotSend
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "No mail can leave. Run `splitmesh doctor`."}
          - exp_labels: {instance: cut off, severity: critical}
            exp_annotations: {summary: "No mail can leave. Run `splitmesh doctor`."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_operators_to_spare{instance="bad"}', values: '0x30'}
      - {series: 'splitmesh_operators_to_spare{instance="good"}', values: '1x30'}
      - {series: 'splitmesh_safe_plan{instance="bad"}', values: '1x30'}
      - {series: 'splitmesh_safe_plan{instance="good"}', values: '1x30'}
    alert_rule_test:
      - alertname: SplitmeshNoMargin
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "Mail may stop if one more operator fails."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_oldest_waiting_seconds{instance="bad"}', values: '86000+60x30'}
      - {series: 'splitmesh_oldest_waiting_seconds{instance="good"}', values: '0+60x30'}
    alert_rule_test:
      - alertname: SplitmeshMailWaits
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A recipient has taken none of its mail for a day."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_token_suspended{instance="bad",token="payroll"}', values: '1x30'}
    alert_rule_test:
      - alertname: SplitmeshTokenSuspended
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, token: payroll, severity: critical}
            exp_annotations: {summary: "The token payroll is suspended. Resume it or revoke it."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_outbox_full{instance="bad"}', values: '1x30'}
      - {series: 'splitmesh_outbox_full{instance="good"}', values: '0x30'}
    alert_rule_test:
      - alertname: SplitmeshOutboxFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "The outbox refuses sends."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_disk_full{instance="bad"}', values: '1x30'}
      - {series: 'splitmesh_disk_full{instance="good"}', values: '0x30'}
    alert_rule_test:
      - alertname: SplitmeshDiskFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "Mail is refused for lack of disk."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_disk_failing{instance="bad"}', values: '1x30'}
      - {series: 'splitmesh_disk_failing{instance="good"}', values: '0x30'}
    alert_rule_test:
      - alertname: SplitmeshDiskFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: critical}
            exp_annotations: {summary: "Writes to the disk fail."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_commit_seconds_bucket{instance="bad", le="1.0"}', values: '0+950x30'}
      - {series: 'splitmesh_commit_seconds_bucket{instance="good", le="1.0"}', values: '0+995x30'}
      - {series: 'splitmesh_commit_seconds_bucket{instance="bad", le="2.5"}', values: '0+1000x30'}
      - {series: 'splitmesh_commit_seconds_bucket{instance="good", le="2.5"}', values: '0+1000x30'}
      - {series: 'splitmesh_commit_seconds_bucket{instance="bad", le="+Inf"}', values: '0+1000x30'}
      - {series: 'splitmesh_commit_seconds_bucket{instance="good", le="+Inf"}', values: '0+1000x30'}
    alert_rule_test:
      - alertname: SplitmeshSlowCommits
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "Over 1% of writes wait more than a second for the store."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_busy_fraction{instance="bad", thread="main"}', values: '0.9x30'}
      - {series: 'splitmesh_busy_fraction{instance="good", thread="main"}', values: '0.5x17 1x12'}
      - {series: 'splitmesh_busy_fraction{instance="bad", thread="api"}', values: '0.1x30'}
      - {series: 'splitmesh_busy_fraction{instance="good", thread="api"}', values: '0.5x30'}
    alert_rule_test:
      - alertname: SplitmeshNearItsLimit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A thread is busy over 80% of the time."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_member_serving{instance="bad", member="2"}', values: '0x30'}
      - {series: 'splitmesh_member_serving{instance="good", member="2"}', values: '1x17 0x9'}
    alert_rule_test:
      - alertname: SplitmeshMemberDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, member: "2"}
            exp_annotations: {summary: "Member 2 does not serve."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_bad_shares_total{instance="bad", operator="north"}', values: '0x9 4x20'}
      - {series: 'splitmesh_bad_shares_total{instance="good", operator="north"}', values: '4x30'}
    alert_rule_test:
      - alertname: SplitmeshBadShares
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, operator: "north"}
            exp_annotations: {summary: "Shares arrive altered through north."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_fleet_suspect_relays{instance="bad"}', values: '0x9 1x20'}
      - {series: 'splitmesh_fleet_suspect_relays{instance="good"}', values: '1x17 0x9'}
    alert_rule_test:
      - alertname: SplitmeshSuspectRelays
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning}
            exp_annotations: {summary: "A relay jams. Run `splitmesh fleet --relays`."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_warnings_total{instance="bad", kind="damaged"}', values: '0x9 1x20'}
      - {series: 'splitmesh_warnings_total{instance="good", kind="damaged"}', values: '1x30'}
    alert_rule_test:
      - alertname: SplitmeshWarning
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, kind: "damaged"}
            exp_annotations: {summary: "The node warns of damaged. Read its log."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_warnings_total{instance="bad", kind="store_rolled_back"}', values: '_x15 1x15'}
      - {series: 'splitmesh_warnings_total{instance="good", kind="store_rolled_back"}', values: '1x30'}
      - {series: 'splitmesh_uptime_seconds{instance="bad"}', values: '_x15 10+60x15'}
      - {series: 'splitmesh_uptime_seconds{instance="good"}', values: '9000+60x30'}
    alert_rule_test:
      - alertname: SplitmeshWarning
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, kind: "store_rolled_back"}
            exp_annotations: {summary: "The node warns of store_rolled_back. Read its log."}

  - interval: 1m
    input_series:
      - {series: 'splitmesh_relay_warnings_total{instance="bad", kind="refused"}', values: '0x9 1x20'}
      - {series: 'splitmesh_relay_warnings_total{instance="good", kind="refused"}', values: '1x30'}
    alert_rule_test:
      - alertname: SplitmeshWarning
        eval_time: 20m
        exp_alerts:
          - exp_labels: {instance: bad, severity: warning, kind: "refused"}
            exp_annotations: {summary: "The node warns of refused. Read its log."}
