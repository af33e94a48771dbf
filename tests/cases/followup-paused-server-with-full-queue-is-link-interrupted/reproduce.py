#!/usr/bin/env python3
"""stock-1, whose listen backlog is 128, is paused for 10 s. With --control the backlog is 4096, and never fills."""

import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/cases/round5/lib")
from outage_site import IS_CONTROL, Site, describe_incident, require, run_reproduction


def find_violations(site: Site) -> list[str]:
    def pause_server() -> None:
        site.processes["stock-1"].send_signal(signal.SIGSTOP)
        time.sleep(10)
        site.processes["stock-1"].send_signal(signal.SIGCONT)

    start, end = site.record_fault(pause_server, recovery_time=6)
    require(len(site.list_failed_requests(start)) >= 100, "fewer than 100 requests failed")
    incidents = site.run_query("incidents", start - 6, end + 5)["incidents"]
    print([describe_incident(incident) for incident in incidents])
    require(incidents, "there is no incident")
    return [f"no packet was lost: {describe_incident(incident)}" for incident in incidents if incident["kind"] not in ("stalled", "slow")]


run_reproduction(find_violations, rate=25, backlog=4096 if IS_CONTROL else 128)
