# Example alerts. Every series comes from the collectors' /metrics; see scrape.yaml.
groups:
  - name: kilntrace
    rules:
      # A restarted collector forgets the upload times, hence the range.
      - alert: KilntraceAgentStopped
        expr: time() - max by (host) (max_over_time(kilntrace_agent_last_upload_timestamp_seconds[6h])) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.host }} has stopped uploading."

      - alert: KilntraceAgentBacklog
        expr: min by (host) (kilntrace_agent_pending_bytes) > 256 * 1024 * 1024
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The spool of {{ $labels.host }} holds more than 256 MiB; a full spool drops packets."

      - alert: KilntraceKernelDrops
        expr: max by (host) (increase(kilntrace_agent_dropped_packets[10m])) > 100
        labels: {severity: warning}
        annotations:
          summary: "The kernel of {{ $labels.host }} drops captured packets; raise --buffer-size."

      - alert: KilntraceCaptureLoss
        expr: >
          sum(increase(kilntrace_query_steps_total{kind="gap"}[1h]))
          / (sum(increase(kilntrace_query_steps_total[1h])) > 1000) > 0.03
        labels: {severity: warning}
        annotations:
          summary: More than 3% of the nodes of answered traces are gaps.

      - alert: KilntraceUnmodeledTraffic
        expr: >
          sum(increase(kilntrace_query_steps_total{kind="unmodeled"}[1h]))
          / (sum(increase(kilntrace_query_steps_total{kind=~"observed|unmodeled"}[1h])) > 1000) > 0.01
        labels: {severity: warning}
        annotations:
          summary: The model does not explain more than 1% of the observed steps; run kilntrace model check.

      - alert: KilntraceUnderReplicated
        expr: sum(kilntrace_under_replicated_partitions) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Some segments lack a copy, and no collector can take it.

      - alert: KilntraceCollectorDown
        expr: up{job="kilntrace"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.instance }} is down."

      - alert: KilntraceDiskNearlyFull
        expr: kilntrace_free_bytes / (kilntrace_free_bytes + kilntrace_stored_bytes) < 0.1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Collector {{ $labels.instance }} has less than 10% free; a full disk refuses writes."
