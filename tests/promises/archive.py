"""A schedule whose cluster has an archive: a directory, or SeaweedFS if `weed` is on PATH and the seed selects it."""
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from cluster import wait_until
from schedule import Schedule
from workload import SECOND, parse_time

RETENTION_SECONDS = 12
S3_PORT = 8333
FIRST_GRPC_PORT = 20000


class ArchiveSchedule(Schedule):
    """The archive fails during ingest too. Once the collectors have evicted their segments, it fails again, and then the cluster is lost."""

    def draw_options(self, seed: int) -> None:
        super().draw_options(seed)
        self.uses_s3 = self.random.random() < 0.5 and shutil.which("weed") is not None
        self.archive_directory = self.directory / "archive"
        # SeaweedFS names sockets in /tmp after its gRPC ports, so concurrent seeds need their own despite their network namespaces.
        self.grpc_port_flags = [f"-{name}.port.grpc={FIRST_GRPC_PORT + seed % 3000 * 4 + index}" for index, name in enumerate(("master", "volume", "filer", "s3"))]

    def describe(self) -> str:
        return f"{super().describe()} archive={'s3' if self.uses_s3 else 'directory'}"

    def prepare_collectors(self) -> None:
        self.archive_directory.mkdir()
        if self.uses_s3:
            self.start_s3_server()
        self.cluster.collector_flags = [f"--retention={RETENTION_SECONDS}s", "--archive",
                                        "s3://evidence/site" if self.uses_s3 else f"file://{self.archive_directory}"]

    def start_s3_server(self) -> None:
        os.environ.update(AWS_ACCESS_KEY_ID="test-access-key", AWS_SECRET_ACCESS_KEY="test-secret-key", AWS_SESSION_TOKEN="",
                          AWS_REGION="us-east-1", AWS_ENDPOINT_URL_S3=f"http://198.18.0.1:{S3_PORT}")
        os.chdir(self.archive_directory)  # for the server's Unix sockets
        self.s3_server = self.cluster.start_process("weed", [
            "weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.ip.bind=198.18.0.1", f"-s3.port={S3_PORT}",
            "-s3.port.iceberg=0", "-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=64", "-volume.minFreeSpace=10MiB",
            "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock", *self.grpc_port_flags])
        wait_until(lambda: subprocess.run(["curl", "-fsm5", "--noproxy", "*", "-XPUT", "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", "test-access-key:test-secret-key",
                                           f"http://198.18.0.1:{S3_PORT}/evidence"], check=False, capture_output=True).returncode == 0, "the bucket is created")

    def list_objects(self) -> list[Path]:
        return sorted(self.archive_directory.glob("segments/**/*.v1"))

    def damage_objects(self, objects: list[Path]) -> None:
        for path in objects:
            data, method = bytearray(path.read_bytes()), self.random.choice(["deleted", "truncated", "corrupted"])
            offset = self.random.randrange(len(data))
            data[offset] ^= 0x10
            path.unlink()
            if method != "deleted":
                path.write_bytes(data[:offset] if method == "truncated" else data)
            self.report.counts[f"archived objects {method}"] += 1

    def begin_ingest(self) -> None:
        """Pauses the server, or damages objects before the retention of any segment has ended."""
        def inject_fault(delay: float, duration: float) -> None:
            time.sleep(delay)
            if not self.uses_s3:
                return self.damage_objects(self.list_objects()[::2])
            self.begin_fault("archive-outage", [])
            self.s3_server.send_signal(signal.SIGSTOP)
            time.sleep(duration)
            self.s3_server.send_signal(signal.SIGCONT)
            self.cluster.record({**self.open_faults.pop("archive-outage"), "end": time.time()})
        self.archive_fault = threading.Thread(target=inject_fault, args=(self.random.uniform(4, 7), self.random.uniform(3, 15)))
        self.archive_fault.start()

    def is_evicted(self) -> bool:
        code, body = self.cluster.send_request(self.cluster.collectors[0], "GET", f"/api/v1/status?{self.format_span()}")
        (self.directory / "status.json").write_bytes(body)
        held_start, held_end = self.workload.start + 4 * SECOND, self.workload.start + 7 * SECOND  # see add_hold
        return code == 200 and all(held_start <= parse_time(part["start"]) and parse_time(part["end"]) <= held_end
                                   for host in json.loads(body)["hosts"] for part in host["coverage"] if part["state"] == "covered")

    def restart_without_caches(self) -> None:
        for collector in self.cluster.collectors:
            collector.kill()
            for name in ("derived", "search"):
                shutil.rmtree(collector.data_directory / name, ignore_errors=True)
        for collector in self.cluster.collectors:
            collector.start()
        self.cluster.wait_for_readiness(self.cluster.collectors)

    def run(self) -> None:
        super().run()
        cluster = self.cluster
        self.archive_fault.join()
        wait_until(self.is_evicted, "the collectors have evicted every segment that is not held", 90)
        self.restart_without_caches()
        self.begin_fault("archive-outage", [])
        if self.uses_s3:
            self.s3_server.send_signal(signal.SIGSTOP)
        else:
            originals = {path: path.read_bytes() for path in self.list_objects() if self.random.random() < 0.1}
            self.damage_objects(list(originals))
        with self.send_queries("archive-fault"):
            time.sleep(6)
        if self.uses_s3:
            self.s3_server.send_signal(signal.SIGCONT)
        else:
            for path, data in originals.items():
                path.write_bytes(data)
        self.end_fault("archive-outage")
        time.sleep(5 if self.uses_s3 else 11)  # a collector caches a listing that lacks the deleted objects for 10 s
        self.send_all_requests("archived")
        for node in cluster.list_nodes():
            node.kill()
            shutil.rmtree(node.data_directory)
        cluster.bootstrap()
        wait_until(lambda: b'"version"' in cluster.send_request(cluster.collectors[0], "GET", "/api/v1/models")[1], "the models are restored")
        cluster.wait_for_votes()
        self.send_all_requests("restored")
        self.record_holds()
