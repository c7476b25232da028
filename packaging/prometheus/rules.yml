# Prometheus alerts for splitmesh. docs/operations.md says how to install them, and what to do about each.
groups:
  - name: splitmesh
    rules:
      - alert: SplitmeshDown
        expr: up{job=~"splitmesh.*"} == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The node does not answer, or refuses the token."}

      # Deadlines that passed while an office was off fail before its first scrape, where `increase` sees no rise.
      - alert: SplitmeshMessagesFailed
        expr: |
          increase(splitmesh_failed_messages_total{reason!="cancelled"}[15m]) > 0
          or splitmesh_failed_messages_total{reason!="cancelled"} > 0 and ignoring (reason) splitmesh_uptime_seconds < 900
        labels: {severity: critical}
        annotations: {summary: "Sent mail has failed: {{ $labels.reason }}. The log names each message."}

      - alert: SplitmeshCannotSend
        expr: splitmesh_safe_plan == 0 or splitmesh_serving == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "No mail can leave. Run `splitmesh doctor`."}

      - alert: SplitmeshNoMargin
        expr: splitmesh_operators_to_spare == 0 and splitmesh_safe_plan == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Mail may stop if one more operator fails."}

      - alert: SplitmeshMailWaits
        expr: splitmesh_oldest_waiting_seconds > 86400
        labels: {severity: warning}
        annotations: {summary: "A recipient has taken none of its mail for a day."}

      - alert: SplitmeshTokenSuspended
        expr: splitmesh_token_suspended == 1
        labels: {severity: critical}
        annotations: {summary: "The token {{ $labels.token }} is suspended. Resume it or revoke it."}

      - alert: SplitmeshOutboxFull
        expr: splitmesh_outbox_full == 1
        labels: {severity: critical}
        annotations: {summary: "The outbox refuses sends."}

      - alert: SplitmeshDiskFull
        expr: splitmesh_disk_full == 1
        labels: {severity: critical}
        annotations: {summary: "Mail is refused for lack of disk."}

      - alert: SplitmeshDiskFailing
        expr: splitmesh_disk_failing == 1
        labels: {severity: critical}
        annotations: {summary: "Writes to the disk fail."}

      - alert: SplitmeshSlowCommits
        expr: histogram_quantile(0.99, rate(splitmesh_commit_seconds_bucket[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of writes wait more than a second for the store."}

      - alert: SplitmeshNearItsLimit
        expr: max without (thread) (avg_over_time(splitmesh_busy_fraction[5m])) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A thread is busy over 80% of the time."}

      - alert: SplitmeshMemberDown
        expr: splitmesh_member_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Member {{ $labels.member }} does not serve."}

      - alert: SplitmeshBadShares
        expr: increase(splitmesh_bad_shares_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Shares arrive altered through {{ $labels.operator }}."}

      - alert: SplitmeshSuspectRelays
        expr: splitmesh_fleet_suspect_relays > 0
        labels: {severity: warning}
        annotations: {summary: "A relay jams. Run `splitmesh fleet --relays`."}

      - alert: SplitmeshWarning
        expr: |
          increase(splitmesh_warnings_total[15m]) > 0
          or splitmesh_warnings_total > 0 and ignoring (kind) splitmesh_uptime_seconds < 900
          or increase(splitmesh_relay_warnings_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The node warns of {{ $labels.kind }}. Read its log."}
