# Run with: promtool test rules alerts_test.yaml
# Each series is healthy for 20 minutes, and then faulty.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'kilntrace_agent_expected{host="a"}', values: 1+0x500}
      - {series: 'kilntrace_agent_last_upload_timestamp_seconds{host="a"}', values: 0+60x20 stale}
      - {series: 'kilntrace_agent_registered{host="c"}', values: 1+0x20 0+0x20}
      - {series: 'kilntrace_agent_idle_seconds{host="a"}', values: 0+0x20 0+60x20}
      # Collector 2 last heard from b during an earlier backlog, and collector 3 before any.
      - {series: 'kilntrace_agent_last_upload_timestamp_seconds{host="b",instance="1"}', values: 60+60x41}
      - {series: 'kilntrace_agent_last_upload_timestamp_seconds{host="b",instance="2"}', values: 1+0x41}
      - {series: 'kilntrace_agent_last_upload_timestamp_seconds{host="b",instance="3"}', values: 0+0x41}
      - {series: 'kilntrace_agent_pending_bytes{host="b",instance="1"}', values: 0+0x20 1e9+0x20}
      - {series: 'kilntrace_agent_pending_bytes{host="b",instance="2"}', values: 1e9+0x41}
      - {series: 'kilntrace_agent_pending_bytes{host="b",instance="3"}', values: 0+0x41}
      - {series: 'kilntrace_agent_dropped_packets_total{host="a"}', values: 500+0x20 500+50x20}
      - {series: kilntrace_incident_failed_requests, values: 0+0x41}
      - {series: 'kilntrace_incident_failed_requests{kind="stalled",hosts="h",component="a"}', values: _x21 40+500x20}
      - {series: kilntrace_corrupt_records, values: 2+0x20 3+0x20}
      - {series: kilntrace_disk_error, values: 0+0x20 1+0x20}
      - {series: kilntrace_catalog_current, values: 1+0x20 0+0x20}
      - {series: kilntrace_catalog_disk_error, values: 0+0x20 1+0x20}
      - {series: 'kilntrace_query_steps_total{kind="observed"}', values: 0+1000x41}
      - {series: 'kilntrace_query_steps_total{kind="gap"}', values: 0+10x20 200+200x20}
      - {series: kilntrace_presolve_checked_messages_total, values: 0+1000x41}
      - {series: kilntrace_presolve_unexplained_messages_total, values: 0+1x20 20+100x20}
      - {series: 'kilntrace_presolve_lag_seconds{column="decisions"}', values: 1+0x20 30+0x20}
      - {series: 'kilntrace_query_defects_total{kind="panic"}', values: 0+0x20 1+0x20}
      - {series: kilntrace_under_replicated_partitions, values: 0+0x20 3+0x20}
      - {series: 'up{job="kilntrace"}', values: 1+0x20 0+0x20}
      - {series: kilntrace_free_bytes, values: 500+0x20 5+0x20}
      - {series: kilntrace_stored_bytes, values: 500+0x20 995+0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 40m, exp_samples: [{value: 17}]}
      - {expr: 'count(ALERTS{alertname="KilntraceAgentStopped"})', eval_time: 8h, exp_samples: [{value: 1}]}

  # The collectors are down from minute 21 to 35, and their counts start again.
  - interval: 1m
    input_series:
      - {series: 'kilntrace_agent_dropped_packets_total{host="dropping"}', values: 500+0x20 stale _x14 900+0x20}
      - {series: 'kilntrace_agent_dropped_packets_total{host="restarted"}', values: 500+0x20 stale _x14 200+0x20}
      - {series: 'kilntrace_agent_dropped_packets_total{host="new"}', values: _x36 200+0x20}
      - {series: 'kilntrace_agent_dropped_packets_total{host="healthy"}', values: 500+0x20 stale _x14 500+0x20}
      - {series: 'kilntrace_corrupt_records{instance="1"}', values: 5+0x20 stale _x14 2+0x20}
      - {series: 'kilntrace_corrupt_records{instance="2"}', values: 5+0x20 stale _x14 0+0x20}
    promql_expr_test:
      - expr: count by (host) (ALERTS{alertname="KilntraceAgentDrops"})
        eval_time: 38m
        exp_samples:
          - {labels: '{host="dropping"}', value: 1}
          - {labels: '{host="restarted"}', value: 1}
          - {labels: '{host="new"}', value: 1}
      - expr: count by (instance) (ALERTS{alertname="KilntraceCorruptRecords"})
        eval_time: 50m
        exp_samples: [{labels: '{instance="1"}', value: 1}]
      - {expr: 'ALERTS{alertname="KilntraceAgentDrops"}', eval_time: 50m, exp_samples: []}

  # Another program has filled the disk, and the collector's segments have expired.
  - interval: 1m
    input_series:
      - {series: kilntrace_free_bytes, values: 0+0x20}
      - {series: kilntrace_stored_bytes, values: 0+0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="KilntraceDiskNearlyFull",alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}

  - interval: 1m
    input_series:
      - {series: kilntrace_lost_seconds, values: 0 0 2 2 0}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="KilntraceDataLost",alertstate="firing"})', eval_time: 2m, exp_samples: [{value: 1}]}
      - {expr: 'ALERTS{alertname="KilntraceDataLost"}', eval_time: 4m, exp_samples: []}

  - interval: 1m
    input_series:
      - {series: 'kilntrace_archive_errors_total{operation="read"}', values: 0+0x60}
      - {series: 'kilntrace_archive_errors_total{operation="write"}', values: 0+0x20 1+0x40}
      - {series: 'kilntrace_archive_errors_total{operation="backup"}', values: 1+0x60}
      - {series: kilntrace_archive_lag_seconds, values: 600+60x55 0+60x5}
    promql_expr_test:
      - expr: count by (operation) (ALERTS{alertname="KilntraceArchiveErrors",alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{operation="backup"}', value: 1}]
      - expr: count by (operation) (ALERTS{alertname="KilntraceArchiveErrors",alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{operation="write"}', value: 1}]
      - {expr: 'ALERTS{alertname=~"KilntraceArchive.*"}', eval_time: 45m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="KilntraceArchiveBehind",alertstate="firing"})', eval_time: 53m, exp_samples: [{value: 1}]}
      - {expr: 'ALERTS{alertname=~"KilntraceArchive.*"}', eval_time: 58m, exp_samples: []}

  # Only one of two collectors loses the tiebreaker.
  - interval: 1m
    input_series:
      - {series: 'kilntrace_unavailable_tiebreakers{instance="1"}', values: 0+0x20 1+0x20}
      - {series: 'kilntrace_unavailable_tiebreakers{instance="2"}', values: 0+0x41}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="KilntraceTiebreakerUnavailable",alertstate="firing"})', eval_time: 25m, exp_samples: [{value: 1}]}
