"""Real collectors with mutual TLS, each in a network namespace on one bridge, and a client that records its requests."""
import gzip
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import threading
import time
from pathlib import Path

PORT = 7400
REQUEST_TIMEOUT = 15  # exceeds the promised 10 s, so that the history shows a late answer
timeout_factor = 1  # of every wait; --safety-only raises it


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def wait_until(condition, description: str, timeout: float = 60) -> None:
    timeout *= timeout_factor
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not within {timeout} s")
        time.sleep(0.2)


class Collector:
    def __init__(self, cluster: "Cluster", index: int, zone: str | None):
        """A zone of None is the tiebreaker."""
        self.cluster, self.zone, self.name = cluster, zone, f"collector-{index}"
        self.ip_address = f"198.18.0.{10 + index}"
        self.address = f"{self.ip_address}:{PORT}"
        self.data_directory = cluster.directory / self.name
        self.process = None
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.namespace_prefix = f"nsenter --net=/proc/{holder.pid}/ns/net"
        run_shell(f"ip link add port{index} type veth peer name eth0 netns {holder.pid} && ip link set port{index} master bridge0 up && "
                  f"{self.namespace_prefix} sh -c 'ip link set lo up; ip address add {self.ip_address}/24 dev eth0; ip link set eth0 up'")

    def start(self, is_first: bool = False) -> None:
        cluster = self.cluster
        self.process = cluster.start_process(self.name, [
            *self.namespace_prefix.split(), cluster.kilntrace, "collector", "--listen", self.address, "--data-dir", self.data_directory,
            "--credentials", cluster.credentials / "collector.pem", *(["--bootstrap"] if is_first else ["--join", cluster.addresses]),
            *(["--zone", self.zone, *cluster.collector_flags] if self.zone else ["--tiebreaker"])])

    def kill(self) -> None:
        self.cluster.kill_process(self.process)

    def stop(self) -> None:
        self.process.terminate()
        if self.process.wait(30) == 0:
            del self.cluster.processes[self.process]

    def destroy(self) -> None:
        """Silences the machine, so that its connections get no reset, and deletes its disk."""
        self.drop_packets_from(["198.18.0.0/24"])
        self.kill()
        shutil.rmtree(self.data_directory)

    def drop_packets_from(self, ip_addresses: list[str]) -> None:
        """Replaces the filter, which applies in both directions."""
        listed = ", ".join(ip_addresses)
        rules = "flush ruleset\n" + bool(ip_addresses) * (
            f"table ip cut {{\nchain incoming {{ type filter hook input priority 0; ip saddr {{ {listed} }} drop; }}\n"
            f"chain outgoing {{ type filter hook output priority 0; ip daddr {{ {listed} }} drop; }}\n}}\n")
        subprocess.run([*self.namespace_prefix.split(), "nft", "-f", "-"], input=rules.encode(), check=True)

    def is_ready(self) -> bool:
        return self.cluster.send_request(self, "GET", "/readyz", timeout=2)[0] == 200


class Cluster:
    def __init__(self, kilntrace: Path, directory: Path):
        self.kilntrace, self.directory, self.credentials = kilntrace, directory, directory / "credentials"
        self.collectors, self.tiebreaker, self.collector_flags = [], None, []
        self.processes, self.history = {}, []
        self.history_lock, self.history_file = threading.Lock(), (directory / "history.jsonl").open("w")
        self.tls_contexts, self.accepts_server_list = {}, True
        run_shell("ip link set lo up && ip link add bridge0 type bridge && ip address add 198.18.0.1/24 dev bridge0 && ip link set bridge0 up")

    @property
    def addresses(self) -> str:
        return ",".join(collector.address for collector in self.collectors)

    def start_collectors(self, zones: list[str], has_tiebreaker: bool) -> None:
        self.collectors = [Collector(self, index, zone) for index, zone in enumerate(zones)]
        self.tiebreaker = Collector(self, len(zones), None) if has_tiebreaker else None
        self.bootstrap()

    def list_nodes(self) -> list[Collector]:
        return self.collectors + [self.tiebreaker] * bool(self.tiebreaker)

    def bootstrap(self) -> None:
        for node in self.list_nodes():
            node.start(is_first=node is self.collectors[0])
            if node.zone:
                self.wait_for_readiness([node])

    def wait_for_votes(self) -> None:
        """Waits until the leader has given every node a vote, which it does in a cluster of three or five."""
        def has_all_votes() -> bool:
            code, body = self.send_request(self.collectors[0], "GET", "/api/v1/status")
            return code == 200 and sum(node["voter"] for node in json.loads(body)["collectors"]) == len(self.list_nodes())
        wait_until(has_all_votes, "every node is a voter")

    def wait_for_readiness(self, collectors: list[Collector]) -> None:
        for collector in collectors:
            wait_until(collector.is_ready, f"{collector.name} is ready")

    def start_process(self, name: str, command: list) -> subprocess.Popen:
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2"})
        self.processes[process] = name
        return process

    def kill_process(self, process: subprocess.Popen) -> None:
        name = self.processes.pop(process)
        if process.poll() is not None:
            self.record({"kind": "exit", "process": name, "code": process.returncode})
        process.send_signal(signal.SIGKILL)
        process.wait()

    def stop_processes(self) -> None:
        for process in list(self.processes):
            self.kill_process(process)

    def run_command(self, *arguments, role: str = "admin") -> subprocess.CompletedProcess:
        """Runs a kilntrace command against all collectors, and records it."""
        start, server = time.time(), self.addresses if self.accepts_server_list else self.collectors[0].address
        result = subprocess.run([self.kilntrace, *arguments, "--server", server, "--credentials", self.credentials / f"{role}.pem"],
                                check=False, capture_output=True, text=True, timeout=90)
        self.record({"kind": "command", "arguments": list(map(str, arguments)), "role": role, "start": start, "end": time.time(),
                     "code": result.returncode, "stderr": result.stderr})
        return result

    def open_connection(self, collector: Collector, role: str, timeout: float = REQUEST_TIMEOUT) -> http.client.HTTPSConnection:
        if role not in self.tls_contexts:
            context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
            context.check_hostname = False  # the certificate is shared by all collectors
            context.load_cert_chain(self.credentials / f"{role}.pem")
            self.tls_contexts[role] = context
        return http.client.HTTPSConnection(collector.ip_address, PORT, context=self.tls_contexts[role], timeout=timeout)

    def send_request(self, collector: Collector, method: str, path: str, body: str | None = None, role: str = "reader",
                     timeout: float = REQUEST_TIMEOUT) -> tuple[int, bytes]:
        """Returns the HTTP status and the body, or 0 and the error."""
        connection = self.open_connection(collector, role, timeout)
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def record(self, event: dict, body: bytes | None = None) -> dict:
        with self.history_lock:
            event["index"] = len(self.history)
            self.history.append(event)
            print(json.dumps(event), file=self.history_file, flush=True)
        if body is not None:
            self.get_body_path(event).write_bytes(gzip.compress(body, 1))
        return event

    def get_body_path(self, event: dict) -> Path:
        (self.directory / "responses").mkdir(exist_ok=True)
        return self.directory / "responses" / f"{event['index']}.gz"

    def read_body(self, event: dict) -> bytes:
        return gzip.decompress(self.get_body_path(event).read_bytes())

    def list_events(self, *kinds: str) -> list[dict]:
        return [event for event in self.history if event["kind"] in kinds]
