#!/usr/bin/env python3
"""An unlisted address checks a gRPC server's health each second on one connection. With --control it sends no check."""

import sys
import time

sys.path.insert(0, "../shared/cases/round5/lib")
from connectors_site import (
    IS_CONTROL,
    ProgramNetwork,
    build_go_program,
    compare_answer,
    create_grpc_site,
    run_reproduction,
)

PROGRAM = build_go_program()


def find_violations(directory: str) -> list[str]:
    site = create_grpc_site(directory)
    site.hosts["balancer"], site.addresses["balancer"] = False, "198.51.100.77"  # the model is built, and lacks this host
    with ProgramNetwork(site) as network:
        network.start_captures()
        network.start_program("app-2", PROGRAM, "-role", "timetable", port=9001)
        for host, background in (("app-1", ""), ("balancer", "" if IS_CONTROL else "health")):
            network.start_program(host, PROGRAM, "-role", "gateway", "-background", background, "-upstream", site.addresses["app-2"] + ":9001", port=8080)
        start = time.time()
        results = network.send_journeys(range(1, 61))
        end = time.time()
    return compare_answer(site.explain_window(start, end), results)


run_reproduction(find_violations, needs_network=True)
