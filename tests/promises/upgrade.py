"""A schedule whose fault is the upgrade of a loaded cluster from an earlier release."""
import json
import time
from pathlib import Path

from schedule import Schedule
from workload import SECOND, format_time


class UpgradeSchedule(Schedule):
    """The earlier release writes the workload, the model, the credentials, the data directories, a hold, a bundle and the spools.

    Seeds that leave 2 or 3 when divided by 4 stop all collectors before the first is upgraded. The others upgrade one at a time.
    """
    has_named_readers = False

    def __init__(self, binaries: Path, seed: int, directory: Path, previous: Path):
        self.previous = previous
        super().__init__(binaries, seed, directory)
        self.cluster.kilntrace, self.cluster.accepts_server_list = previous / "kilntrace", False

    def draw_options(self, seed: int) -> None:
        super().draw_options(seed)
        self.scenario, self.hosts_per_tap, self.has_tiebreaker, self.workload_binaries = "full", 1, False, self.previous
        self.ingest_fault = "upgrade-all" if seed % 4 >= 2 else "rolling-upgrade"
        self.workload_flags = ["--duration=24s"]

    def inject_ingest_fault(self) -> None:
        cluster, bundle = self.cluster, self.directory / "previous.bundle"
        start = self.workload.start + 3 * SECOND // 2
        result = cluster.run_command("export", "--start", format_time(start), "--end", format_time(start + SECOND // 20), "--output", bundle)
        cluster.record({"kind": "export", "path": str(bundle), "code": result.returncode, "stderr": result.stderr, "is_previous": True})
        self.begin_fault(self.ingest_fault, cluster.collectors)
        cluster.kilntrace, cluster.accepts_server_list = self.binaries / "kilntrace", True
        if self.ingest_fault == "upgrade-all":
            for collector in cluster.collectors:
                collector.kill()
        for collector in cluster.collectors:
            if self.ingest_fault == "rolling-upgrade":
                collector.stop()
            collector.start()
            if self.ingest_fault == "rolling-upgrade":
                self.record_mixed_cluster(collector)
        self.end_fault(self.ingest_fault)
        self.comparison_start = time.time()
        if self.is_live:
            self.fill_spools()

    def record_mixed_cluster(self, collector) -> None:
        """Waits up to 6 s for /readyz, and notes what the upgraded collector says."""
        deadline = time.time() + 6
        while not collector.is_ready() and time.time() < deadline:
            time.sleep(0.2)
        for method, path, body in (("GET", "/readyz", None), ("POST", "/api/v1/explain", json.dumps(self.workload.queries[0]))):
            code, response = self.cluster.send_request(collector, method, path, body)
            self.report.notes.append(f"after the upgrade of {collector.name}, {path} gives {code} {response[:260].decode().strip()}")

    def fill_spools(self) -> None:
        """Cuts the earlier agents off until their capture has ended."""
        self.begin_fault("agent-outage", self.cluster.collectors)
        for collector in self.cluster.collectors:
            collector.drop_packets_from(["198.18.0.1"])

    def replace_agents(self, agents: dict) -> None:
        for agent in agents.values():
            self.cluster.kill_process(agent)
        self.report.counts["files in the spools of the earlier release"] += sum(path.is_file() for path in self.directory.glob("spool-*/**/*"))
        for collector in self.cluster.collectors:
            collector.drop_packets_from([])
        agents.update({name: self.start_live_agent(name) for name in agents})
        self.end_fault("agent-outage")
        time.sleep(3)  # for the agents to install their signal handlers

    def list_requests(self) -> list[dict]:
        """Adds queries that together select every message of the span."""
        windows = [(start, start + SECOND // 2) for start in range(self.workload.start + SECOND, self.workload.end - 2 * SECOND, SECOND // 2)]
        return super().list_requests() + [{"kind": "explain", "query_index": f"window {index}", "window_end": end, "is_large": True,
                                           "query": {"start": format_time(start), "end": format_time(end)}} for index, (start, end) in enumerate(windows)]
