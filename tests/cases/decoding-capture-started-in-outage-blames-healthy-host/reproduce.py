#!/usr/bin/env python3
"""The capture of a healthy caller starts 2 s into a link interruption. With --control it also has its first second, so the absent time is a hole."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("../shared/cases/round5/lib"))
import json
import shutil
from pathlib import Path

import known_files as files

HEALTHY_HOST = "ctl-005"


def list_blamed_hosts(answer: dict) -> list[tuple[str | None, float]]:
    """Returns the blocked host and the confidence of each cause."""
    return [((step.get("blocked") or {}).get("host"), trace["cause"]["confidence"])
            for trace in answer["traces"] for step in trace["steps"] if step["id"] == (trace.get("cause") or {}).get("step")]


def check_answers(directory: Path) -> tuple[bool, str]:
    workload = files.Workload(directory / "workload", "--scenario", "link-interruption", "--seed", 6, "--hosts", 6, "--duration", "20s",
                              "--host-rate", 150, "--queries", 60, "--profile-messages", 20000)
    if HEALTHY_HOST in workload.faulty_hosts:
        raise files.SetupError(f"{HEALTHY_HOST} is faulty")

    def explain_all() -> list[dict]:
        return [json.loads(line) for line in workload.run_offline("explain", "--queries", workload.directory / "queries.jsonl").splitlines()]
    whole_answers, start = explain_all(), workload.faults[0]["start_ns"] + 2 * files.SECOND
    whole_file, rotation = workload.captures / f"{HEALTHY_HOST}.pcap", workload.captures / HEALTHY_HOST
    rotation.mkdir()
    if files.IS_CONTROL:
        first_file = Path(shutil.copy(whole_file, rotation / "dump.pcap1"))
        files.rewrite_times(first_file, lambda time: time if time < workload.start + files.SECOND else None)
    files.rewrite_times(whole_file.rename(rotation / "dump.pcap3"), lambda time: time if time > start else None)
    pairs = [(answer, whole) for answer, whole in zip(explain_all(), whole_answers, strict=True) if answer["status"] == "complete"]
    confidences = [confidence for answer, whole in pairs if HEALTHY_HOST not in dict(list_blamed_hosts(whole))
                   for host, confidence in list_blamed_hosts(answer) if host == HEALTHY_HOST]
    return bool(confidences), f"{len(pairs)} answers are complete; they blame {HEALTHY_HOST}, unlike the whole capture, at {sorted(confidences)}"


files.run_scenario(check_answers)
