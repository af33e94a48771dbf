#!/usr/bin/env python3
"""A healthy service with one worker calls a server that is paused for 4 s. With --control it handles its requests concurrently."""

import json
import signal
import sys
import threading
import time

sys.path.insert(0, "../shared/cases/round5/lib")
from connectors_site import (
    FRONT_PROTOCOL,
    IS_CONTROL,
    ProgramNetwork,
    Site,
    run_reproduction,
)

FARES = "require('http').createServer((request, response) => setTimeout(() => response.end('{}'), 2 + 4 * Math.random())).listen(9001);"
CALLER = """
const http = require('http'), [port, host, resource, timeout, mode] = process.argv.slice(1);
let queue = Promise.resolve();
http.createServer((request, response) => {
  const handleRequest = () => new Promise(resolve => http.get(
    {host, port: 9001, path: `/${resource}/${request.url.split('/').pop()}`, signal: AbortSignal.timeout(Number(timeout))},
    reply => resolve(reply.resume().statusCode)).on('error', () => resolve(500))).then(status => response.writeHead(status).end());
  queue = mode === 'serial' ? queue.then(handleRequest) : handleRequest();
}).listen(port);
"""
CHAIN = (
    ("PlanJourney", "desk", "gateway"),
    ("GetTrain", "gateway", "timetable"),
    ("GetFare", "timetable", "fares"),
)


def create_chain_site(directory: str) -> Site:
    messages = [
        {"name": "GetTrain", "kind": "call", "path": "/trains/{train}"},
        {"name": "GetFare", "kind": "call", "path": "/fares/{train}"},
    ]
    protocol = dict(
        FRONT_PROTOCOL,
        ports=["8080", "9001"],
        messages=messages + FRONT_PROTOCOL["messages"],
    )
    components = [
        ("desk", "Desk", "office", None, ["gateway"]),
        ("gateway", "Gateway", "app-1", 8080, ["timetable"]),
        ("timetable", "Timetable", "app-2", 9001, ["fares"]),
        ("fares", "Fares", "app-3", 9001, []),
    ]
    site = Site(
        directory,
        [protocol],
        {"office": False, "app-1": True, "app-2": True, "app-3": True},
        components,
    )
    for train in range(1, 1001):
        now, calls = float(train), [None]
        for message, caller, callee in CHAIN:
            now += 0.0005 * site.random.lognormvariate(0, 0.9)
            calls.append(
                site.add_profile_message(
                    calls[-1],
                    "call",
                    message,
                    caller,
                    callee,
                    now,
                    {"train": str(train)},
                )
            )
        now += site.random.uniform(0.002, 0.006)
        for _, caller, callee in reversed(CHAIN):
            now += 0.0007 * site.random.lognormvariate(0, 0.9)
            site.add_profile_message(
                calls.pop(), "reply", "Success", callee, caller, now
            )
    site.build_model(None, ["--max-activation", "10s"])
    return site


def find_violations(directory: str) -> list[str]:
    site = create_chain_site(directory)
    with ProgramNetwork(site) as network:
        fares = network.start_program("app-3", "node", "-e", FARES, port=9001)
        network.start_program(
            "app-2",
            "node",
            "-e",
            CALLER,
            9001,
            site.addresses["app-3"],
            "fares",
            200,
            "" if IS_CONTROL else "serial",
            port=9001,
        )
        network.start_program(
            "app-1",
            "node",
            "-e",
            CALLER,
            8080,
            site.addresses["app-2"],
            "trains",
            300,
            port=8080,
        )
        network.start_captures(12)
        for delay, number in ((3, signal.SIGSTOP), (7, signal.SIGCONT)):
            threading.Timer(delay, fares.send_signal, [number]).start()
        start = time.time()
        network.send_journeys(range(1, 251), mean_pause=0.04, is_concurrent=True)
        end = time.time()
        time.sleep(10)
    result = json.loads(
        site.run_command(
            "incidents",
            "--start",
            f"{start:.6f}",
            "--end",
            f"{end:.6f}",
            "--format",
            "json",
        ).stdout
    )
    if result["status"] != "complete" or not result["incidents"]:
        raise RuntimeError(f"expected a complete result with an incident: {result}")
    return [
        f"only app-3 was paused, but {incident.get('host')} is {incident['kind']} at {incident['confidence']}, "
        f"with {incident['failed_requests']} failed requests and no may_follow"
        for incident in result["incidents"]
        if incident.get("host") != "app-3" and not incident.get("may_follow")
    ]


run_reproduction(find_violations, needs_network=True)
