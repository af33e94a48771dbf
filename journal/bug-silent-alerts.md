# Alerts that did not fire (bug 1.7)

Found by an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One full collector suppressed `KilntraceAgentWithoutPackets` | Its idle time froze, and the rule takes the minimum | The idle time keeps growing while a collector's watermark stands still. The rule leaves a stopped agent to its own alert | `TestIdleTimeGrowsOnACollectorThatStoresNothing` |
| `KilntraceAgentDrops` missed the drops of an outage | `increase` needs an earlier sample in its range | A series that is new or returns is compared with its last sample of 3 h, or with 0. `KilntraceCorruptRecords` likewise, and across restarts | `alerts_test.yaml` |
| It still missed them if the agent restarted during the outage | The count was only in memory | The agent saves the unreported count every 2 s while it changes, and at its stop. A full disk prevents that | `TestDropsOfAnOutageAreReportedOnceAfterARestart` |
| `KilntraceCaptureLoss` missed the first answer after each start | Its series began with that answer | They exist from the start | `TestStepCountersExistBeforeTheFirstAnswer` |
| `KilntraceDiskNearlyFull` ended once a full collector's segments had expired | The ratio was 0 / 0 | Its divisor is at least 1 | The last case of `alerts_test.yaml` |

- **Cost.** Old drops give one warning of 10 minutes when Prometheus first sees them, or after an outage of over 3 h.
