#!/usr/bin/env python3
"""The capture of app-2, whose traffic is mostly with app-1, is imported as app-1. With --control the right one is."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("../shared/cases/round5/lib"))
import json
import subprocess
from pathlib import Path

import field_site as field
import record_cluster


def find_violations(directory: str) -> list[str]:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    site = field.FieldSite(directory, field.HTTP_PROTOCOL)
    site.add_http_profile()
    site.build_from_spans()
    site.add_http_journeys()
    site.write_captures(field.DURATION)
    packets, path = field.read_pcap(Path(site.captures, "app-2.pcap")), Path(site.captures, "app-1.pcap")
    # Each tick is a datagram from app-2 to a third host, which the tap of app-1 cannot hold. One a second remains.
    if not field.IS_CONTROL:
        field.write_pcap(path, [(time, frame) for time, frame in packets if not frame.endswith(b"tick") or time % 10**9 < 1000])
    cluster = record_cluster.Cluster(directory, 3, site.model)
    cluster.import_capture("app-2", Path(site.captures, "app-2.pcap"))
    result = field.run_kilntrace("agent", "--host", "app-1", "--collectors", cluster.server, "--read", path)
    answers = {"the files": site.explain_journeys(), "the cluster": json.loads(field.run_kilntrace(
        "explain", "--server", cluster.server, "--start", field.EPOCH + 9, "--end", field.EPOCH + 20, "--format", "json").stdout)}
    violations = [f"the import exits with status {result.returncode}, expected 2"] * (result.returncode != 2 and not field.IS_CONTROL)
    for source, answer in answers.items():
        request_count = sum(step["type"] == "PlanJourney" for step in field.list_steps(answer))
        print(f"{source}: {answer['status']}, {request_count} of 40 requests")
        violations += [f"the answer of {source} is complete with {request_count} of 40 requests"] * (
            answer["status"] == "complete" and request_count != 40)
    return violations


field.run_reproduction(find_violations, needs_network=True)
