#!/usr/bin/env python3
"""A gateway reads the first fifth of each streamed body, and rejects every fifth content by itself. With --control it rejects none."""

import json
import sys
import time

sys.path.insert(0, "../shared/cases/round5/lib")
from connectors_site import (
    FRONT_PROTOCOL,
    IS_CONTROL,
    ProgramNetwork,
    create_site,
    run_reproduction,
)

TIMETABLE = """
require('http').createServer((request, response) => {
  let count = 1;
  response.writeHead(200, {'Content-Type': 'text/csv', 'Content-Length': 5000}).write('x'.repeat(100));
  const timer = setInterval(() => ++count < 50 ? response.write('x'.repeat(100)) : response.end('x'.repeat(100)), 20);
  response.on('close', () => clearInterval(timer));
}).listen(9001);
"""
GATEWAY = """
const http = require('http'), [host, mode] = process.argv.slice(1);
http.createServer((request, response) => http.get({host, port: 9001, path: request.url.replace('journeys', 'trains')}, reply => {
  let size = 0;
  reply.on('error', () => {}).on('data', data => {
    if ((size += data.length) < 1000 || reply.destroyed) return;
    reply.destroy();
    response.writeHead(mode === 'reject' && request.url.split('/').pop() % 5 === 0 ? 500 : 200).end();
  });
})).listen(8080);
"""


def find_violations(directory: str) -> list[str]:
    messages = [{"name": "GetTrain", "kind": "call", "path": "/trains/{train}"}, *FRONT_PROTOCOL["messages"][1:]]
    protocol = dict(FRONT_PROTOCOL, name="back", ports=["9001"], messages=messages)
    # The profiled calls take as long as the partial reads.
    site = create_site(directory, protocol, "GetTrain", "Success", "ServerError", service_time=0.19, has_structure=False)
    with ProgramNetwork(site) as network:
        network.start_program("app-2", "node", "-e", TIMETABLE, port=9001)
        network.start_program("app-1", "node", "-e", GATEWAY, site.addresses["app-2"], "accept" if IS_CONTROL else "reject", port=8080)
        network.start_captures()
        start = time.time()
        results = network.send_journeys(range(1, 101), mean_pause=0.08, is_concurrent=True)
        end = time.time()
        time.sleep(4)
    result = json.loads(site.run_command("incidents", "--start", f"{start:.6f}", "--end", f"{end:.6f}", "--format", "json").stdout)
    failed_count = sum(status != 200 for status, _ in results.values())
    if result["status"] != "complete" or failed_count != (0 if IS_CONTROL else 20):
        raise RuntimeError(f"expected a complete result and only the rejected requests to fail, got {result['status']} and {results}")
    return [
        f"no call has timed out, but app-2 is {incident['kind']} at {incident['confidence']}, with {incident['failed_requests']} failed requests"
        for incident in result["incidents"] or []
        if incident.get("host") == "app-2"
    ]


run_reproduction(find_violations, needs_network=True)
