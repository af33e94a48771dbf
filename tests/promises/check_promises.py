#!/usr/bin/env python3
"""Checks docs/guarantees.md from outside, with only the kilntrace and kilnsim executables.

A seed selects an outage of a simulated application, a cluster and its faults. The script records each request and response
in history.jsonl while the faults hit, and compares that history with the capture files and the ground truth.
It needs root, iproute2, nftables and tcpdump, and runs in a network namespace of its own.
"""
import argparse
import collections
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cluster
from archive import ArchiveSchedule
from rules import TIMING_RULES, check_history
from schedule import Schedule
from upgrade import UpgradeSchedule

SCRIPT = Path(__file__).resolve()


def run_seed(binaries: Path, seed: int, directory: Path, previous: Path | None, is_safety_only: bool) -> None:
    """Runs the schedule of seed in this process, and writes directory/report.json."""
    if previous:
        schedule = UpgradeSchedule(binaries, seed, directory, previous.resolve())
    else:
        schedule = (ArchiveSchedule if seed % 4 >= 2 else Schedule)(binaries, seed, directory)
    schedule.is_safety_only = is_safety_only
    cluster.timeout_factor = 3 if is_safety_only else 1
    for run_step in (schedule.run, schedule.cluster.stop_processes, lambda: check_history(schedule)):
        try:
            run_step()
        except Exception:  # noqa: BLE001 (any error is reported as a violation)
            schedule.report.add_violation("incomplete", traceback.format_exc())
    for rule in TIMING_RULES if is_safety_only else ():
        if messages := schedule.report.violations.pop(rule, None):
            schedule.report.notes.append(f"not counted: {rule}, {len(messages)} times: {messages[0][-300:]}")
    (directory / "report.json").write_text(json.dumps({"schedule": schedule.describe(), **vars(schedule.report)}, indent=1))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="directory with kilntrace and kilnsim")
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--output", type=Path, help="keeps the history and logs of each seed that fails (default: a temporary directory)")
    parser.add_argument("--keep", action="store_true", help="keeps those of the seeds that pass too")
    parser.add_argument("--previous", type=Path, help="directory with the executables of an earlier release, from which each seed upgrades")
    parser.add_argument("--safety-only", action="store_true", help="checks only what holds on a busy machine: no loss, and no wrong final result")
    parser.add_argument("--parallel", type=int, default=1, help="number of seeds that run at once (default: 1)")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    binaries, output = options.binaries.resolve(), (options.output or Path(tempfile.mkdtemp(prefix="promises-"))).resolve()
    if options.in_namespace:
        run_seed(binaries, options.seeds[0], output, options.previous, options.safety_only)
        return 0
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}  # a namespace reaches no proxy

    def run_in_namespace(seed: int) -> Path:
        directory = output / f"seed-{seed}"
        directory.mkdir(parents=True)
        subprocess.run(["unshare", "--net", "--pid", "--kill-child", "--mount-proc", sys.executable, SCRIPT, binaries, str(seed),
                        "--output", directory, "--in-namespace", *[f"--previous={options.previous}"] * bool(options.previous),
                        *["--safety-only"] * options.safety_only],
                       env={**environment, "PYTHONDONTWRITEBYTECODE": "1"}, check=True)
        return directory
    counts, maxima, failure_count = collections.Counter(), {}, 0
    for seed, directory in zip(options.seeds, ThreadPoolExecutor(options.parallel).map(run_in_namespace, options.seeds)):
        report = json.loads((directory / "report.json").read_text())
        counts.update(report["counts"])
        maxima.update({name: max(value, maxima.get(name, 0)) for name, value in report["maxima"].items()})
        print(f"seed {seed} {'FAILED' if report['violations'] else 'passed'}: {report['schedule']}", flush=True)
        for note in report["notes"]:
            print(f"  {note}")
        for rule, messages in report["violations"].items():
            print(f"  {rule}, {len(messages)} times: {messages[0][-700:]}", flush=True)
        if report["violations"]:
            failure_count += 1
        elif not options.keep:
            shutil.rmtree(directory)
    for name, value in sorted({**counts, **maxima}.items()):
        print(f"{value:10.6g}  {name}")
    print(f"{len(options.seeds) - failure_count} of {len(options.seeds)} seeds passed" + f"; see {output}" * bool(failure_count))
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
