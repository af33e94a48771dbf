"""Replays an HTTP site with 12 long calls to live agents, and restarts one agent while those calls are open.

desk (not captured) calls gateway on app-1, which calls timetable on app-2. Times are in seconds from the start of the replay.
The long calls are sent from 4 to 5.7, and end END_DELAY later. tcpdump records the same interfaces without an interruption.
"""

import copy
import json
import sys
import time
import types
from pathlib import Path

sys.path[:0] = ["../shared/cases/round5/lib", "../shared/cases/round3/lib"]
import engine_site
import record_cluster
from engine_site import ACK, RST, Connection, encode_request
from record_cluster import SECOND, SetupError

END_DELAY, DURATION, FILE_PORT = 12, 27, 11990
HOSTS = ("app-1", "app-2")


class HostSite(record_cluster.LiveSite):
    """A LiveSite whose captures are all of hosts, whatever their names."""

    def start_agent(self, name):
        directory = self.cluster.directory
        flags = ["--collectors", self.cluster.server, "--spool-dir", directory / f"spool-{name}", "--interface", f"tap{self.names.index(name)}"]
        arguments = [record_cluster.KILNTRACE, "agent", "--host", name, *flags, "--promiscuous"]
        self.agents[name] = record_cluster.start_process(arguments, directory / f"agent-{name}.log", self.get_group(name))


def encode_response(status: int, result: str = "fine") -> bytes:
    body = json.dumps({"padding": "x" * 20, "result": result}).encode()
    return f"HTTP/1.1 {status} Status\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


def add_journey(site, send_time: float, train: int, kind: str) -> None:
    """kind is prompt, slow, reset, cut-body (a header at once, and then a reset) or failed-body (a header at once, and then a failure value)."""
    outer, inner = Connection(site, "office", "app-1", 8080, send_time - 0.001), Connection(site, "app-1", "app-2", 8081, send_time - 0.1)
    outer.send_payload(send_time, 0, encode_request(f"/journeys/{train}"))
    inner.send_payload(send_time + 0.0004, 0, encode_request(f"/trains/{train}"))
    end_time, failure = send_time + (0.003 if kind == "prompt" else END_DELAY), encode_response(200, "failed")
    if kind.endswith("-body"):
        inner.send_payload(send_time + 0.003, 1, failure[:-22])
    if kind in ("reset", "cut-body"):
        inner.add_segment(end_time, 1, RST | ACK)
    else:
        inner.send_payload(end_time, 1, failure[-22:] if kind == "failed-body" else encode_response(200))
        inner.close_connection(end_time + 0.01, 0)
    outer.send_payload(end_time + 0.0005, 1, encode_response(200 if kind in ("prompt", "slow") else 500))
    outer.close_connection(end_time + 0.002, 0)


class Replay:
    """Runs the replay to its end. downtime is (host, start, end) of a stop of an agent by SIGTERM, or None."""

    def __init__(self, directory: Path, kind: str, downtime: tuple[str, float, float] | None):
        protocol = copy.deepcopy(engine_site.HTTP_PROTOCOL)
        if kind == "failed-body":
            protocol["messages"][3]["fields"] = [{"name": "result", "json": "/result", "failure_values": ["failed"]}]
        site = engine_site.create_journey_site(str(directory), protocol)
        for index in range(120):
            add_journey(site, 1.05 + index * 0.2, 1000 + index, "prompt")
        for index in range(12):
            add_journey(site, 4 + index * 0.15, index, kind)
        site.write_captures(DURATION)
        files = {host: [record_cluster.read_packets(Path(site.captures) / f"{host}.pcap")] for host in HOSTS}
        self.cluster = record_cluster.Cluster(directory, 3, site.model)
        live_site = HostSite(self.cluster, types.SimpleNamespace(files=files, start=engine_site.EPOCH * SECOND))
        self.start = (time.time_ns() // SECOND + 3) * SECOND
        sender = live_site.start_sender(self.start)
        if downtime:
            host, stop_time, restart_time = downtime
            record_cluster.sleep_until(self.start / SECOND + stop_time)
            live_site.agents[host].terminate()
            live_site.agents[host].wait()
            record_cluster.sleep_until(self.start / SECOND + restart_time)
            live_site.start_agent(host)
        sender.join()
        live_site.stop_recorders()
        record_cluster.start_file_server(directory, site.model, live_site.captures, FILE_PORT)

    def fetch_results(self, kind: str, start: float, end: float, **filters) -> tuple[dict, dict]:
        """Returns the results of the cluster and of tcpdump's files. The latter is complete."""
        query = record_cluster.make_window(self.start + int(start * SECOND), self.start + int(end * SECOND), **filters)
        results = []
        for port in (self.cluster.ports[0], FILE_PORT):
            for _ in range(10):
                status, body = record_cluster.send_operation(port, kind, query)
                if b"not_indexed" not in body:
                    break
                time.sleep(1)
            if status != "complete" and (port == FILE_PORT or status != "partial"):
                raise SetupError(f"{kind} on port {port} is {status}: {body[:400]}")
            results.append(json.loads(body))
        return results[0], results[1]
