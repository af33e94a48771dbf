# Example alerts. Every series comes from the collectors' /metrics; see scrape.yaml.
groups:
  - name: kilntrace
    rules:
      # The catalog says which agents should run, so the alert outlasts restarts of the collectors.
      - alert: KilntraceAgentStopped
        expr: >
          max by (host) (kilntrace_agent_expected) == 1
          unless on (host) time() - max by (host) (kilntrace_agent_last_upload_timestamp_seconds) < 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.host }} has stopped uploading."

      - alert: KilntraceAgentNeverRegistered
        expr: max by (host) (kilntrace_agent_registered) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The model lists {{ $labels.host }} as captured, but no agent has registered under that name."

      - alert: KilntraceAgentWithoutPackets
        expr: >
          min by (host) (kilntrace_agent_idle_seconds) > 600
          unless on (host) time() - max by (host) (kilntrace_agent_last_upload_timestamp_seconds) >= 60
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.host }} has captured nothing for 10 minutes; check --interface and --ports."

      # Each collector reports the last upload that it received, so only the newest of them counts.
      - alert: KilntraceAgentBacklog
        expr: >
          max by (host) (kilntrace_agent_pending_bytes
          and on (host, instance) topk by (host) (1, kilntrace_agent_last_upload_timestamp_seconds)) > 256 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The spool of {{ $labels.host }} holds more than 256 MiB; a full spool drops packets."

      # A series that is new, or returns after an outage, has no earlier sample in the range. It is compared with its last
      # one before that, or with 0 if there is none or the agent has restarted.
      - alert: KilntraceAgentDrops
        expr: >
          max by (host) (increase(kilntrace_agent_dropped_packets_total[10m])) > 100
          or (max by (host) (kilntrace_agent_dropped_packets_total)
          unless max by (host) (kilntrace_agent_dropped_packets_total offset 10m))
          - (max by (host) (last_over_time(kilntrace_agent_dropped_packets_total[3h] offset 10m))
          <= max by (host) (kilntrace_agent_dropped_packets_total)
          or 0 * max by (host) (kilntrace_agent_dropped_packets_total)) > 100
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.host }} drops packets; its log says whether --buffer-size or --spool-size is too small."

      - alert: KilntraceCaptureLoss
        expr: >
          sum(increase(kilntrace_query_steps_total{kind="gap"}[1h]))
          / (sum(increase(kilntrace_query_steps_total[1h])) > 1000) > 0.03
        labels: {severity: warning}
        annotations:
          summary: More than 3% of the nodes of answered traces are gaps.

      - alert: KilntraceUnmodeledTraffic
        expr: >
          sum(increase(kilntrace_presolve_unexplained_messages_total[1h]))
          / (sum(increase(kilntrace_presolve_checked_messages_total[1h])) > 1000) > 0.01
        labels: {severity: warning}
        annotations:
          summary: The model does not explain more than 1% of the captured calls and events; run kilntrace model check.

      # A pass that falls far behind skips tiles, which resets its lag.
      - alert: KilntracePresolveLag
        expr: >
          max by (instance) (kilntrace_presolve_lag_seconds) > 5
          or max by (instance) (rate(kilntrace_presolve_skipped_tiles_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} solves more slowly than its agents capture, so queries take longer."

      - alert: KilntraceDefect
        expr: increase(kilntrace_query_defects_total[1h]) > 0 or increase(kilntrace_presolve_defects_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A defect of kilntrace has ended a query or a background solve on {{ $labels.instance }}; its log has the details."

      - alert: KilntraceUnderReplicated
        expr: sum(kilntrace_under_replicated_partitions) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Some segments lack a copy, and no collector can take it.

      - alert: KilntraceDataLost
        expr: max(kilntrace_lost_seconds) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} s of uploaded captures are on no collector; kilntrace status names the hosts and times."

      - alert: KilntraceCollectorDown
        expr: up{job="kilntrace"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.instance }} is down."

      # A tiebreaker in a third site may be beyond the reach of Prometheus.
      - alert: KilntraceTiebreakerUnavailable
        expr: max(kilntrace_unavailable_tiebreakers) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The tiebreaker is unreachable or cannot write its catalog, so the loss of a centre may stop the cluster.

      # The added byte avoids 0 / 0 on a disk that another program has filled.
      - alert: KilntraceDiskNearlyFull
        expr: kilntrace_free_bytes / (kilntrace_free_bytes + kilntrace_stored_bytes + 1) < 0.1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.instance }} has less than 10% free; a full disk refuses writes."

      - alert: KilntraceDiskError
        expr: kilntrace_disk_error == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of collector {{ $labels.instance }} fails, hangs or is read-only; its copies count as lost."

      # The count starts again at each restart, and may be above 0 at the first scrape.
      - alert: KilntraceCorruptRecords
        expr: >
          increase(kilntrace_corrupt_records[1h]) > 0
          or (kilntrace_corrupt_records > 0 unless kilntrace_corrupt_records offset 10m)
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} has found corrupt records; repair replaces them, but check its disk."

      # The count starts again at each restart, and may be above 0 at the first scrape.
      - alert: KilntraceArchiveErrors
        expr: >
          increase(kilntrace_archive_errors_total[15m]) > 0
          or (kilntrace_archive_errors_total > 0 unless kilntrace_archive_errors_total offset 10m)
        labels: {severity: warning}
        annotations:
          summary: "Collector {{ $labels.instance }} has errors of the archive ({{ $labels.operation }}); see its log."

      - alert: KilntraceArchiveBehind
        expr: kilntrace_archive_lag_seconds > 3600
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.instance }} has not finished archiving for an hour; what is not archived stays on the disks, and fills them."

      - alert: KilntraceCatalogStale
        expr: kilntrace_catalog_current == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.instance }} cannot confirm its catalog, and refuses queries."

      - alert: KilntraceCatalogDiskError
        expr: kilntrace_catalog_disk_error == 1
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.instance }} cannot write its catalog."

      - alert: KilntraceIncident
        expr: kilntrace_incident_failed_requests > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.hosts }}{{ with $labels.component }} ({{ . }}){{ end }}: {{ $labels.kind }}, {{ $value }} failed requests."
          link: "https://{{ $labels.instance }}/#/incidents?since=15m"
