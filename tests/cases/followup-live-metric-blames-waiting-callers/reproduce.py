#!/usr/bin/env python3
"""A live cluster watches a site whose switch drops the packets of back-1. With --control, stock-1 on back-1 is killed instead."""

import re
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/cases/round5/lib")
from outage_site import (
    ADDRESSES,
    HOSTS,
    IS_CONTROL,
    KILNTRACE,
    Site,
    require,
    run_reproduction,
)
from record_cluster import Cluster, send_request, start_process


def find_violations(site: Site) -> list[str]:
    time.sleep(8)
    site.build_model(profile_end=time.time() - 1)
    cluster = Cluster(site.directory, 3, site.model)
    processes = list(cluster.processes.values())
    for host in HOSTS[1:]:
        flags = ["--host", host, "--collectors", cluster.server, "--spool-dir", f"{site.directory}/spool-{host}", "--interface", host, "--promiscuous"]
        processes.append(start_process([KILNTRACE, "agent", *flags], f"{site.directory}/agent-{host}.log"))
    site.other_processes += processes
    time.sleep(10)
    if IS_CONTROL:
        site.kill_component("stock-1")
    else:
        site.drop_packets(f"ip saddr {ADDRESSES['back-1']}")
    start, first_times = time.time(), {}
    while time.time() < start + 40:
        for port in cluster.ports:
            metrics = send_request(port, "GET", "/metrics")[2].decode()
            for labels in re.findall(r"^kilntrace_incident_failed_requests{(.*)} [1-9]", metrics, re.MULTILINE):
                first_times.setdefault(labels, round(time.time() - start))
        time.sleep(1)
    print(first_times)
    require(first_times, "the metric has no incident after 40 s")
    return [f"the metric has {labels} after {delay} s" for labels, delay in first_times.items() if "back-1" not in labels]


run_reproduction(find_violations, rate=25)
