"""A simulated outage with its ground truth, and its replay onto veth pairs."""
import calendar
import json
import multiprocessing
import socket
import struct
import subprocess
import time
from pathlib import Path

SECOND = 10**9
END_MARKER = bytes(12) + b"\x88\xb5" + bytes(46)  # has the EtherType for local experiments


def parse_time(text: str) -> int:
    fraction = text.rstrip("Z").partition(".")[2]
    return calendar.timegm(time.strptime(text[:19], "%Y-%m-%dT%H:%M:%S")) * SECOND + int(fraction.ljust(9, "0"))


def format_time(nanoseconds: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(nanoseconds // SECOND)) + f".{nanoseconds % SECOND:09d}Z"


def read_frames(path: Path) -> list[tuple[int, bytes]]:
    """Returns the times and frames of a little-endian pcap file with nanosecond times, or of a directory of them."""
    frames = []
    for file in sorted(path.iterdir()) if path.is_dir() else [path]:
        data, offset = file.read_bytes(), 24
        while offset + 16 <= len(data):
            seconds, nanoseconds, length = struct.unpack_from("<III", data, offset)
            frames.append((seconds * SECOND + nanoseconds, data[offset + 16:offset + 16 + length]))
            offset += 16 + length
    return frames


class Workload:
    def __init__(self, binaries: Path, directory: Path, flags: list[str]):
        self.directory, self.model = directory, directory / "site.model"
        subprocess.run([binaries / "kilnsim", "simulate", *flags, "--output", directory], check=True, capture_output=True)
        subprocess.run([binaries / "kilntrace", "model", "build", "--output", self.model, "--profile", directory / "profile.jsonl",
                        *(f"--{name}={directory / name}.yaml" for name in ("protocol", "deployment", "structure"))], check=True, capture_output=True)
        self.captures = {path.stem: path for path in sorted((directory / "captures").iterdir())}
        self.frames = {name: read_frames(path) for name, path in self.captures.items()}
        self.start = min(frames[0][0] for frames in self.frames.values()) // SECOND * SECOND
        self.latest_start = max(frames[0][0] for frames in self.frames.values())
        self.end = max(frames[-1][0] for frames in self.frames.values())
        self.queries = [json.loads(line) for line in (directory / "queries.jsonl").read_text().splitlines()]
        with (directory / "truth.jsonl").open() as truth:
            self.faults = json.loads(truth.readline())["header"].get("faults", [])

    def get_interface(self, capture_name: str) -> str:
        return f"tap{list(self.captures).index(capture_name)}"

    def shift_times(self, shift: int) -> None:
        """Moves the span, the queries and the faults by shift nanoseconds."""
        self.start, self.latest_start, self.end = self.start + shift, self.latest_start + shift, self.end + shift
        for query in self.queries:
            query.update({key: format_time(parse_time(query[key]) + shift) for key in ("start", "end")})
        for fault in self.faults:
            fault.update({key: fault[key] + shift for key in ("start_ns", "end_ns") if fault[key]})

    def start_replay(self, start: int) -> multiprocessing.Process:
        """Sends each frame to the peer of its capture's interface, so that the span begins at start."""
        shift = start - self.start
        self.shift_times(shift)
        process = multiprocessing.get_context("fork").Process(target=self.send_frames, args=(shift,))
        process.start()
        return process

    def open_sender(self, capture_name: str) -> socket.socket:
        sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        sender.bind((self.get_interface(capture_name) + "peer", 0))
        return sender

    def send_end_markers(self) -> None:
        """Ends tcpdump's coverage, which reaches only to its last frame, at about the same time as that of the agents."""
        senders = [self.open_sender(name) for name in self.captures]
        for sender in senders:
            sender.send(END_MARKER)
        self.senders = senders  # closing a packet socket takes tens of ms

    def send_frames(self, shift: int) -> None:
        schedule = []
        for name, frames in self.frames.items():
            sender = self.open_sender(name)
            schedule += [(frame_time + shift, frame, sender) for frame_time, frame in frames]
        for due_time, frame, sender in sorted(schedule, key=lambda entry: entry[0]):
            if (delay := due_time - time.time_ns()) > 0:
                time.sleep(delay / SECOND)
            sender.send(frame)
