#!/usr/bin/env python3
"""A new agent captures and spools, but is cut off from the collectors from its start. Complete answers must not change once it uploads.

--control cuts the agent off only after its first upload.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, "../shared/cases/round5/lib")
from record_cluster import (
    FIRST_AGENT_GROUP,
    MILLISECOND,
    SECOND,
    Cluster,
    LiveSite,
    SetupError,
    Workload,
    find_difference,
    make_window,
    run_reproduction,
    send_operation,
)

HOST_INDEX = 2


def check_answers(directory: Path, is_control: bool) -> tuple[bool, str]:
    workload = Workload(directory / "workload", "--seed", 7, "--hosts", 9, "--host-rate", 300, "--duration", "11s", "--scenario", "full")
    cluster = Cluster(directory, 3, workload.model)
    blocked_pairs = [(FIRST_AGENT_GROUP + HOST_INDEX, index) for index in range(3)]
    restore_link = None if is_control else cluster.block_connections(blocked_pairs)
    site = LiveSite(cluster, workload)
    time.sleep(3)
    restore_link = restore_link or cluster.block_connections(blocked_pairs)
    start = time.time_ns() + SECOND
    site.start_sender(start).join()
    time.sleep(3)
    cut_host = site.names[HOST_INDEX]
    queries = [
        make_window(instant, instant + 20 * MILLISECOND, host=host)
        for host in site.names
        if host != cut_host
        for instant in range(start + 3 * SECOND, start + 8 * SECOND, 20 * MILLISECOND)
    ]

    def fetch_answers() -> list[dict]:
        with ThreadPoolExecutor(4) as pool:
            return list(pool.map(lambda query: json.loads(send_operation(cluster.ports[0], "explain", query)[1]), queries))

    before = fetch_answers()
    reasons = {missing["reason"] for answer in before for missing in answer["missing"] if missing["host"] == cut_host}
    restore_link()
    deadline = time.monotonic() + 40
    while send_operation(cluster.ports[0], "explain", make_window(start + 2 * SECOND, start + 9 * SECOND, host=cut_host))[0] != "complete":
        if time.monotonic() > deadline:
            raise SetupError(f"the spool of {cut_host} has not arrived after 40 s")
        time.sleep(0.5)
    pairs = [(old, new) for old, new in zip(before, fetch_answers()) if old["status"] == "complete"]
    differences = [difference for old, new in pairs if (difference := find_difference(old, new))]
    for difference in differences[:8]:
        print(difference[:600])
    is_broken = bool(differences) or "not_captured" in reasons
    return is_broken, f"{len(differences)} of {len(pairs)} complete answers changed; the spooled time of {cut_host} was named {sorted(reasons)}"


run_reproduction(check_answers)
