"""What one seed does: ingest under faults and queries, the loss of a zone, and its replacement."""
import collections
import contextlib
import itertools
import json
import random
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import access
from cluster import Cluster, Collector, run_shell, wait_until
from consistency import record_reads
from workload import SECOND, Workload, format_time, parse_time

# The lengths of these lists are coprime, so consecutive seeds take each combination in turn.
SCENARIOS = ["host-death", "link-interruption", "hidden-hang", "switch-interruption", "host-reboot", "slow-dependency", "outage-mix"]
INGEST_FAULTS = ["zone-loss", "zone-partition", "tiebreaker-loss", "zone-pause", "restart-all"]
QUERY_INTERVAL = 0.125
SO_TIMESTAMPNS = 35
MAX_REPAIR_SECONDS = 30  # as for the rule copies-restored of docs/fault-testing.md
FINAL_REASONS = ("not_captured", "expired", "clock_skew", "not_understood")


def is_final(result: dict) -> bool:
    """Reports whether a repetition of the request cannot improve result."""
    return result["status"] != "refused" and all(missing["reason"] in FINAL_REASONS for missing in result["missing"])


class Report:
    def __init__(self):
        self.violations, self.counts, self.maxima, self.notes = collections.defaultdict(list), collections.Counter(), {}, []

    def add_violation(self, rule: str, message: str) -> None:
        self.violations[rule].append(message)

    def add_sample(self, name: str, value: float) -> None:
        self.maxima[name] = max(value, self.maxima.get(name, 0))


class Schedule:
    has_named_readers = True
    is_safety_only = False

    def __init__(self, binaries: Path, seed: int, directory: Path):
        self.binaries, self.directory, self.random, self.report = binaries, directory, random.Random(seed), Report()
        self.draw_options(seed)
        self.workload = Workload(self.workload_binaries, directory / "workload", [
            f"--seed={seed}", f"--scenario={self.scenario}", f"--application={self.application}", *self.workload_flags,
            "--hosts=12", "--host-rate=300", "--queries=30", "--profile-messages=30000"])
        self.cluster = Cluster(binaries / "kilntrace", directory)
        self.oracle_captures = directory / "tcpdump" if self.is_live else self.workload.directory / "captures"
        self.lost_collectors, self.open_faults, self.is_fault_injected = [], {}, threading.Event()
        self.comparison_start = 0  # earlier requests may have met another release

    def draw_options(self, seed: int) -> None:
        self.scenario, self.ingest_fault = SCENARIOS[seed % len(SCENARIOS)], INGEST_FAULTS[seed % len(INGEST_FAULTS)]
        self.is_live = seed % 2 == 1
        self.hosts_per_tap = 4 if seed % 3 == 0 else 1
        self.application = self.random.choice(["signalling", "random"])
        self.has_tiebreaker = self.ingest_fault == "tiebreaker-loss" or self.random.random() < 0.75
        self.workload_binaries, self.workload_flags = self.binaries, [f"--hosts-per-tap={self.hosts_per_tap}"]

    def describe(self) -> str:
        return (f"{self.application} {self.scenario} live={self.is_live} hosts_per_tap={self.hosts_per_tap} "
                f"{'two centres' if self.has_tiebreaker else 'three zones'} {self.ingest_fault}")

    def run(self) -> None:
        cluster = self.cluster
        subprocess.run([cluster.kilntrace, "init", "--output", cluster.credentials, "--deployment", self.workload.directory / "deployment.yaml",
                        *access.INIT_FLAGS * self.has_named_readers], check=True, capture_output=True)
        self.prepare_collectors()
        cluster.start_collectors(["north", "south"] * 2 if self.has_tiebreaker else ["north", "south", "west"], self.has_tiebreaker)
        cluster.wait_for_votes()
        self.run_required_command("model", "publish", self.workload.model)
        self.begin_ingest()
        ingest = self.start_capture() if self.is_live else self.import_captures
        with self.send_queries("ingest"), ThreadPoolExecutor() as pool:
            uploads = pool.submit(ingest)
            time.sleep(self.random.uniform(4, 10))
            self.add_hold()
            self.inject_ingest_fault()
            self.is_fault_injected.set()
            uploads.result()
            if not self.lost_collectors:
                self.wait_for_repair(self.ingest_fault)
                self.lose_zone()
            time.sleep(max(0, self.open_faults["zone-loss"]["start"] + 10 - time.time()))
        self.send_all_requests("survivors")
        if self.has_named_readers and not self.is_safety_only:
            access.revoke_reader(self)
        with self.send_queries("replacement"):
            self.replace_zone()
            self.wait_for_repair("the replacement")
        self.send_all_requests("final")
        self.record_holds()
        if self.has_named_readers and not self.is_safety_only:
            access.record_access(self)

    def prepare_collectors(self) -> None:
        """Lets a subclass set the collectors' flags."""

    def begin_ingest(self) -> None:
        """Lets a subclass start further faults."""

    def run_required_command(self, *arguments) -> str:
        """Repeats a command until it succeeds, and returns its output. Each failure is a violation."""
        results = []

        def try_command() -> bool:
            results.append(self.cluster.run_command(*arguments))
            if results[-1].returncode not in (0, 3):
                self.report.add_violation("availability", f"{arguments} exits {results[-1].returncode}: {results[-1].stderr}")
            return results[-1].returncode in (0, 3)
        wait_until(try_command, f"{arguments} succeeds")
        return results[-1].stdout

    def wait_for_repair(self, cause: str) -> None:
        start = time.monotonic()
        wait_until(self.has_all_copies, f"repair has restored three copies after {cause}")
        duration = time.monotonic() - start
        self.report.add_sample("longest wait for three copies and the tiebreaker's vote, in seconds", duration)
        if duration > MAX_REPAIR_SECONDS:
            self.report.add_violation("recovery-time", f"three copies and the tiebreaker's vote took {duration:.1f} s after {cause}")

    def record_holds(self) -> None:
        self.cluster.record({"kind": "holds", "listed": self.run_required_command("hold", "list", "--format", "json")})

    def start_agent(self, name: str, *flags) -> subprocess.Popen:
        cluster = self.cluster
        identity = ["--tap", name, "--deployment", self.workload.directory / "deployment.yaml"] if self.hosts_per_tap > 1 else ["--host", name]
        return cluster.start_process(f"agent-{name}", [cluster.kilntrace, "agent", *identity, "--collectors", cluster.addresses,
                                                       "--credentials", cluster.credentials / "agents" / f"{name}.pem", *flags])

    def start_live_agent(self, name: str) -> subprocess.Popen:
        return self.start_agent(name, "--interface", self.workload.get_interface(name), "--spool-dir", self.directory / f"spool-{name}",
                                "--flush-timeout", "60s")

    def replace_agents(self, agents: dict[str, subprocess.Popen]) -> None:
        """Lets a subclass replace the live agents after the replay."""

    def wait_for_agent(self, name: str, agent: subprocess.Popen) -> None:
        code = agent.wait(300 if self.is_safety_only else 120)
        del self.cluster.processes[agent]
        self.cluster.record({"kind": "agent", "name": name, "code": code, "end": time.time()})

    def import_captures(self) -> None:
        """Imports each capture after a random delay, at a rate that spreads it over the faults."""
        def import_capture(name: str, delay: float) -> None:
            time.sleep(delay)
            rate = max(20_000, sum(len(frame) for _, frame in self.workload.frames[name]) // 30)
            self.wait_for_agent(name, self.start_agent(name, "--read", self.workload.captures[name], "--upload-rate", str(rate)))
        with ThreadPoolExecutor(len(self.workload.captures)) as pool:
            list(pool.map(import_capture, self.workload.captures, [self.random.uniform(0, 5) for _ in self.workload.captures]))

    def start_capture(self):
        """Starts an agent and tcpdump on each interface, and the replay. Returns a function that waits for the last upload."""
        workload, cluster = self.workload, self.cluster
        self.oracle_captures.mkdir()
        run_shell("sysctl -qw net.ipv6.conf.default.disable_ipv6=1")
        timestamping = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)  # makes the kernel give both captures of a frame one time
        timestamping.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        agents, dumps = {}, []
        for name in workload.captures:
            interface = workload.get_interface(name)
            run_shell(f"ip link add {interface} type veth peer name {interface}peer && ip link set {interface} up && ip link set {interface}peer up")
            dumps.append(cluster.start_process("tcpdump", ["tcpdump", "-Z", "root", "-i", interface, "-B", "16384", "--time-stamp-precision", "nano",
                                                           "-w", self.oracle_captures / f"{name}.pcap"]))
            agents[name] = self.start_live_agent(name)
        wait_until(lambda: cluster.run_command("status").stdout.count(" live") >= 12, "every agent is registered")
        replay = workload.start_replay((time.time_ns() // SECOND + 2) * SECOND)

        def finish_capture() -> None:
            replay.join()
            time.sleep(1.5)
            self.is_fault_injected.wait(120)
            self.replace_agents(agents)
            workload.send_end_markers()
            time.sleep(0.05)
            for agent in agents.values():
                agent.terminate()
            time.sleep(1.5)  # tcpdump flushes its buffer once a second
            timestamping.close()
            for dump in dumps:
                dump.terminate()
                dump.wait()
                del cluster.processes[dump]
            for name, agent in agents.items():
                self.wait_for_agent(name, agent)
        return finish_capture

    def add_hold(self) -> None:
        start = self.workload.start + 5 * SECOND
        result = self.cluster.run_command("hold", "--start", format_time(start), "--end", format_time(start + SECOND), "--margin", "1s")
        if result.returncode in (0, 3):
            self.cluster.record({"kind": "hold", "id": result.stdout.split()[0]})

    def begin_fault(self, name: str, collectors: list[Collector]) -> None:
        self.open_faults[name] = {"kind": "fault", "name": name, "collectors": [collector.name for collector in collectors], "start": time.time()}

    def end_fault(self, name: str) -> None:
        self.cluster.wait_for_readiness(self.cluster.collectors)
        self.cluster.record({**self.open_faults.pop(name), "end": time.time()})

    def draw_zone(self) -> list[Collector]:
        zone = self.random.choice(self.cluster.collectors).zone
        return [collector for collector in self.cluster.collectors if collector.zone == zone]

    def lose_zone(self) -> None:
        self.lost_collectors = self.draw_zone()
        self.begin_fault("zone-loss", self.lost_collectors)
        with ThreadPoolExecutor() as pool:
            list(pool.map(Collector.destroy, self.lost_collectors))

    def replace_zone(self) -> None:
        for collector in self.lost_collectors:
            collector.drop_packets_from([])
            collector.start()
        self.end_fault("zone-loss")
        self.lost_collectors = []

    def inject_ingest_fault(self) -> None:
        cluster, name, duration = self.cluster, self.ingest_fault, self.random.uniform(2, 7)
        if name == "zone-loss":
            return self.lose_zone()
        zone = self.draw_zone()
        self.begin_fault(name, {"zone-pause": zone, "tiebreaker-loss": []}.get(name, cluster.collectors))
        if name == "zone-partition":  # agents, users and the tiebreaker still reach both sides
            for collector in zone:
                collector.drop_packets_from([other.ip_address for other in cluster.collectors if other not in zone])
            time.sleep(duration)
            for collector in zone:
                collector.drop_packets_from([])
        elif name == "zone-pause":
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for collector in zone:
                    collector.process.send_signal(signal_number)
                time.sleep(duration * (signal_number == signal.SIGSTOP))
        elif name == "tiebreaker-loss":
            cluster.tiebreaker.destroy()
            time.sleep(duration)
            cluster.tiebreaker.drop_packets_from([])
            cluster.tiebreaker.start()
        else:
            for node in cluster.list_nodes():
                node.kill()
            time.sleep(duration)
            for node in cluster.list_nodes():
                node.start()
        self.end_fault(name)

    def format_span(self) -> str:
        return f"start={format_time(self.workload.start)}&end={format_time(self.workload.end)}"

    def has_all_copies(self) -> bool:
        """Reports whether each covered range has three copies, and the tiebreaker votes."""
        code, body = self.cluster.send_request(self.cluster.collectors[0], "GET", f"/api/v1/status?{self.format_span()}")
        if code != 200:
            return False
        status = json.loads(body)
        (self.directory / "status.json").write_bytes(body)
        has_vote = any(node["address"] == self.cluster.tiebreaker.address and node["voter"] and node["state"] == "ready"
                       for node in status["collectors"]) if self.has_tiebreaker else True
        return has_vote and all(part["copies"] >= 3 for host in status["hosts"] for part in host["coverage"] if part["state"] == "covered")

    def list_requests(self) -> list[dict]:
        """Returns the fixed set of requests. Each has the end of its window, and an explain its index in queries.jsonl."""
        workload, requests = self.workload, []
        for index, query in enumerate(workload.queries):
            requests += [{"kind": kind, "query_index": index, "query": {**query, **extra}, "window_end": parse_time(query["end"])}
                         for kind, extra in (("explain", {}), ("cause-only", {"cause_only": True}))]
        for start, end in [(2, 5), (2, 7), (2, 9), (2, 11), (5, 8), (8, 13), (2, 14)]:
            window = {"start": format_time(workload.start + start * SECOND), "end": format_time(workload.start + end * SECOND)}
            requests += [{"kind": kind, "query": window, "window_end": workload.start + end * SECOND} for kind in ("incidents", "search")]
        return requests

    def send_request(self, phase: str, collector: Collector, request: dict) -> dict:
        role = access.QUERY_ROLE if self.has_named_readers else "reader"
        kind, query, start = request["kind"], request["query"], time.time()
        if kind in ("explain", "cause-only"):
            code, body = self.cluster.send_request(collector, "POST", "/api/v1/explain", json.dumps(query), role)
        else:
            path = f"/api/v1/{kind}?start={query['start']}&end={query['end']}" + "&limit=10000" * (kind == "search")
            code, body = self.cluster.send_request(collector, "GET", path, role=role)
        return self.cluster.record({**request, "phase": phase, "collector": collector.name, "role": role, "start": start, "end": time.time(),
                                    "code": code}, body)

    def send_request_until_final(self, phase: str, collector: Collector, request: dict) -> None:
        def has_final_result() -> bool:
            event = self.send_request(phase, collector, request)
            return event["code"] == 200 and is_final(json.loads(self.cluster.read_body(event)))
        wait_until(has_final_result, f"{collector.name} has a final result for {request} in the phase {phase}")

    def list_reachable_collectors(self) -> list[Collector]:
        return [collector for collector in self.cluster.collectors if collector not in self.lost_collectors]

    @contextlib.contextmanager
    def send_queries(self, phase: str):
        """Sends random requests at a fixed rate, whether or not earlier ones have been answered."""
        is_done, generator, requests = threading.Event(), random.Random(self.random.random()), self.list_requests()

        def send_stream() -> None:
            with ThreadPoolExecutor(128) as pool:
                while not is_done.wait(QUERY_INTERVAL):
                    due = [request for request in requests if not request.get("is_large") and (not self.is_live or request["window_end"] < time.time_ns())]
                    if due:
                        pool.submit(self.send_request, phase, generator.choice(self.list_reachable_collectors()), generator.choice(due))
        thread = threading.Thread(target=send_stream)
        thread.start()
        try:
            yield
        finally:
            is_done.set()
            thread.join()

    def send_all_requests(self, phase: str) -> None:
        """Sends each request to the collectors in turn, and exports the evidence of three queries."""
        send = self.send_request_until_final if self.is_safety_only and not self.is_live else self.send_request
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(send, itertools.repeat(phase), itertools.cycle(self.list_reachable_collectors()), self.list_requests()))
        for index, query in enumerate(self.random.sample(self.workload.queries, min(3, len(self.workload.queries)))):
            queries_path, bundle = self.directory / "export.jsonl", self.directory / f"{phase}-{index}.bundle"
            queries_path.write_text(json.dumps(query))
            result = self.cluster.run_command("export", "--queries", queries_path, "--format", "bundle", "--output", bundle, role="reader")
            self.cluster.record({"kind": "export", "phase": phase, "path": str(bundle), "code": result.returncode, "stderr": result.stderr})
        if not self.is_safety_only:
            record_reads(self, phase)
