#!/usr/bin/env python3
"""A healthy client without a tap needs only the first fifth of a streamed body, and closes. With --control it reads the whole body."""

import json
import subprocess
import sys
import time

sys.path.insert(0, "../shared/cases/round5/lib")
from connectors_site import (
    FRONT_PROTOCOL,
    IS_CONTROL,
    ProgramNetwork,
    Site,
    run_reproduction,
)

REQUEST_COUNT = 50
GATEWAY = """
require('http').createServer((request, response) => {
  let count = 1;
  response.writeHead(200, {'Content-Type': 'text/csv', 'Content-Length': 5000}).write('x'.repeat(100));
  const timer = setInterval(() => ++count < 50 ? response.write('x'.repeat(100)) : response.end('x'.repeat(100)), 20);
  response.on('close', () => clearInterval(timer));
}).listen(8080);
"""
DESK = """
const [host, neededSize, requestCount] = process.argv.slice(1);
for (let train = 1; train <= requestCount; train++) {
  setTimeout(() => require('http').get({host, port: 8080, path: `/journeys/${train}`, agent: false}, reply => {
    let size = 0;
    reply.on('error', () => {}).on('data', data => {
      if ((size += data.length) < neededSize || reply.destroyed) return;
      if (size < 5000) reply.destroy();
      console.log(reply.statusCode);
    });
  }), 80 * train);
}
"""


def find_violations(directory: str) -> list[str]:
    components = [("desk", "Desk", "office", None, ["gateway"]), ("gateway", "Gateway", "app-1", 8080, [])]
    site = Site(directory, [FRONT_PROTOCOL], {"office": False, "app-1": True}, components)
    for index in range(1, 1001):
        call = site.add_profile_message(None, "call", "PlanJourney", "desk", "gateway", index * 0.1, {"train": str(index)})
        site.add_profile_message(call, "reply", "Success", "gateway", "desk", index * 0.1 + 0.001 * site.random.lognormvariate(0, 0.9))
    site.build_model(None, ["--max-activation", "4s"])
    with ProgramNetwork(site) as network:
        network.start_program("app-1", "node", "-e", GATEWAY, port=8080)
        network.start_captures()
        start = time.time()
        arguments = [site.addresses["app-1"], 5000 if IS_CONTROL else 1000, REQUEST_COUNT]
        statuses = network.start_program("office", "node", "-e", DESK, *arguments, stdout=subprocess.PIPE, text=True).communicate(timeout=30)[0].split()
        end = time.time()
        time.sleep(4)
    answer = site.explain_window(start, end, "--failures")
    if answer["status"] != "complete" or statuses != ["200"] * REQUEST_COUNT:
        raise RuntimeError(f"expected a complete answer and status 200 for every request, got {answer['status']} and {statuses}")
    result = json.loads(site.run_command("search", "--start", f"{start:.6f}", "--end", f"{end:.6f}", "--format", "json").stdout)
    violations = [f"all requests succeeded, but search has {len(result['findings'])} findings"] if result.get("findings") else []
    if traces := answer.get("traces"):
        violations.append(f"all requests succeeded, but --failures lists {len(traces)}, with {traces[0]['steps'][0].get('outcome_candidates')}")
    return violations


run_reproduction(find_violations, needs_network=True)
