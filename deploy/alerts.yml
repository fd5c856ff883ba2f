# Prometheus rules. Scrape every router's admin port as the job "hearthline", with a label `metro`.
# The runbook in docs/operations.md has a row for each alert.
groups:
  - name: hearthline
    rules:
      - alert: RouterDown
        expr: up{job="hearthline"} == 0 or hearthline_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Router {{ $labels.instance }} is down or not ready"}

      - alert: NoReadyRouter
        expr: max by (metro) (hearthline_ready or 0 * up{job="hearthline"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No router in {{ $labels.metro }} takes requests"}

      - alert: NoCapacity
        expr: max by (metro) (hearthline_usable_slots + hearthline_entry) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No home of {{ $labels.metro }} or of its neighbours can take work"}

      - alert: JournalUnavailable
        expr: max by (metro) (hearthline_journal_available) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No router in {{ $labels.metro }} can write to the journal"}

      - alert: JournalRegressed
        expr: max by (metro) (hearthline_journal_regressed) > 0
        labels: {severity: critical}
        annotations: {summary: "The journal of {{ $labels.metro }} has lost commits, and routers refuse it"}

      - alert: JournalReplicaDown
        expr: min by (metro) (hearthline_journal_replicas - hearthline_journal_voters) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A replica in {{ $labels.metro }} does not vote, or no router reaches its supervisor"}

      - alert: JournalDiskSlow
        expr: max by (metro) (hearthline_journal_slow_disks) > 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "A replica in {{ $labels.metro }} takes over 30 ms for an fsync"}

      - alert: JournalDataArchived
        expr: max by (metro) (hearthline_journal_archives) > 0
        labels: {severity: warning}
        annotations: {summary: "A replica in {{ $labels.metro }} has archived data that may hold lost commits"}

      - alert: JournalWitnessNotDurable
        expr: hearthline_journal_replicas > 0 unless hearthline_journal_witness_durable == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Router {{ $labels.instance }} cannot write to its witness_directory"}

      - alert: JournalNearQuota
        expr: max by (metro) (hearthline_journal_used_bytes / hearthline_journal_quota_bytes) > 0.72
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The journal of {{ $labels.metro }} refuses requests at 80% of its quota"}

      - alert: JournalValueCorrupt
        expr: max by (metro) (hearthline_journal_corrupt_values) > 0
        labels: {severity: critical}
        annotations: {summary: "A router in {{ $labels.metro }} read a journal value that it cannot decode"}

      - alert: ClockSkew
        expr: abs(hearthline_wall_time_seconds - timestamp(hearthline_wall_time_seconds)) > 10
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The clock of router {{ $labels.instance }} is over 10 s from that of Prometheus"}

      - alert: JobOverdue
        expr: max by (metro, name) (hearthline_job_age_seconds > hearthline_job_max_age_seconds)
        labels: {severity: warning}
        annotations: {summary: "The background job {{ $labels.name }} in {{ $labels.metro }} has an overdue item"}

      - alert: ArchiveBehind
        expr: max by (metro) (hearthline_archive_lag_seconds) > 120
        labels: {severity: critical}
        annotations: {summary: "Outcomes in {{ $labels.metro }} have not been archived for two minutes"}

      - alert: UsageNotExported
        expr: max by (metro) (hearthline_usage_unexported_age_seconds) > 3600
        labels: {severity: warning}
        annotations: {summary: "Usage in {{ $labels.metro }} has not been exported for an hour"}

      # The objective is 99.5% clean in 30 days, without the misses that a tenant's own limit or deadline causes.
      - record: hearthline:missed_share:rate5m
        expr: >
          sum by (metro) (rate(hearthline_stream_results_total{result!~"clean|cancelled|tenant_limit|long_deadline"}[5m]))
          / sum by (metro) (rate(hearthline_stream_results_total{result!~"cancelled|tenant_limit|long_deadline"}[5m]))
      - record: hearthline:missed_share:rate30m
        expr: >
          sum by (metro) (rate(hearthline_stream_results_total{result!~"clean|cancelled|tenant_limit|long_deadline"}[30m]))
          / sum by (metro) (rate(hearthline_stream_results_total{result!~"cancelled|tenant_limit|long_deadline"}[30m]))
      - record: hearthline:missed_share:rate1h
        expr: >
          sum by (metro) (rate(hearthline_stream_results_total{result!~"clean|cancelled|tenant_limit|long_deadline"}[1h]))
          / sum by (metro) (rate(hearthline_stream_results_total{result!~"cancelled|tenant_limit|long_deadline"}[1h]))
      - record: hearthline:missed_share:rate6h
        expr: >
          sum by (metro) (rate(hearthline_stream_results_total{result!~"clean|cancelled|tenant_limit|long_deadline"}[6h]))
          / sum by (metro) (rate(hearthline_stream_results_total{result!~"cancelled|tenant_limit|long_deadline"}[6h]))
      - record: hearthline:missed_share:rate3d
        expr: >
          sum by (metro) (rate(hearthline_stream_results_total{result!~"clean|cancelled|tenant_limit|long_deadline"}[3d]))
          / sum by (metro) (rate(hearthline_stream_results_total{result!~"cancelled|tenant_limit|long_deadline"}[3d]))

      - alert: CleanBudgetBurnsIn2Days
        expr: hearthline:missed_share:rate1h > 14.4 * 0.005 and hearthline:missed_share:rate5m > 14.4 * 0.005
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Missed streams of {{ $labels.metro }}'s clients use the error budget of 30 days within 2 days"}

      - alert: CleanBudgetBurnsIn5Days
        expr: hearthline:missed_share:rate6h > 6 * 0.005 and hearthline:missed_share:rate30m > 6 * 0.005
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Missed streams of {{ $labels.metro }}'s clients use the error budget of 30 days within 5 days"}

      - alert: CleanBudgetBurnsIn30Days
        expr: hearthline:missed_share:rate3d > 0.005 and hearthline:missed_share:rate6h > 0.005
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Missed streams of {{ $labels.metro }}'s clients exceed the error budget of 0.5%"}

      - alert: LedgerNotWritten
        expr: hearthline_ledger_unwritten_bytes > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Router {{ $labels.instance }} holds homes' work that is in no ledger yet"}

      - alert: SlowFirstTokens
        expr: >
          sum by (metro) (rate(hearthline_late_first_tokens_total[5m]))
          / sum by (metro) (rate(hearthline_first_token_seconds_count[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the first tokens in {{ $labels.metro }} miss their deadline"}

      - alert: FleetBusy
        expr: >
          sum by (metro) (rate(hearthline_capacity_refusals_total[5m]))
          > 0.01 * sum by (metro) (rate(hearthline_accepted_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the requests in {{ $labels.metro }} get a busy reply or a 503"}

      - alert: KeysUndecided
        expr: >
          sum by (metro) (rate(hearthline_key_elections_total{result="undecided"}[5m]))
          > 0.01 * sum by (metro) (rate(hearthline_key_elections_total[5m]))
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the idempotency keys in {{ $labels.metro }} get too few votes, and so a 503"}

      - alert: AcceptedRequestsFail
        expr: >
          sum by (metro) (increase(hearthline_outcomes_total{status=~"no_capacity|attempts_exhausted"}[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Accepted requests in {{ $labels.metro }} could not be moved"}

      - alert: HomesUnreachable
        expr: >
          min by (metro) (
            sum without (state) (hearthline_homes{state=~"gone|gray"})
            / sum without (state) (hearthline_homes{state!="pending"})
          ) > 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 15% of the homes in {{ $labels.metro }} are gone or gray"}

      - alert: HomeQuarantined
        expr: max(hearthline_quarantined_homes) > 0
        labels: {severity: warning}
        annotations: {summary: "A home failed an audit; run `hearthline home quarantined`"}

      - alert: AuditsImpaired
        expr: max by (metro) (hearthline_impaired_audits) > 0
        labels: {severity: warning}
        annotations: {summary: "A model's canaries or tokenizer do not work in {{ $labels.metro }}; see the routers' logs"}

      - alert: RouterCpuHigh
        expr: rate(hearthline_process_cpu_seconds_total[5m]) > 0.7
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Router {{ $labels.instance }} uses over 70% of its one core"}

      - alert: HomeCertificatesExpiring
        expr: max by (metro) (hearthline_homes_with_expiring_certificate) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} homes in {{ $labels.metro }} have not renewed a certificate that expires within 14 days"}

      - alert: CredentialExpiring
        expr: hearthline_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.credential }} credential of {{ $labels.instance }} expires within 30 days"}
