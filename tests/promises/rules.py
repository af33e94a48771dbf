"""Compares the history of a schedule with the promises, the capture files and the ground truth."""
import collections
import json
import re
import subprocess

from access import check_access
from consistency import check_consistency
from schedule import is_final
from workload import SECOND, parse_time

EXPLAIN_KINDS = ("explain", "cause-only")
SETTLED_PHASES = ("final", "archived", "restored")
# These rules can be violated because the machine is busy.
TIMING_RULES = ("query-time", "recovery-time", "deadline", "overload", "availability")
MAX_QUERY_SECONDS = 10
MAX_RECOVERY_SECONDS = 10  # of queries, after the loss of a zone
SETTLING_SECONDS = 1.5  # for which a collector counts as impaired after a fault, as in docs/fault-testing.md
SILENCING_FAULTS = ("zone-pause", "zone-loss", "agent-outage")  # their collectors cannot respond to the client
# A cluster does not know the names of the files between which time is not captured.
FILE_DETAIL = re.compile(rb': a file is absent between [^"]*')
# The keys of a result that the capture files determine.
RESULT_KEYS = {"incidents": ("status", "missing", "incidents"), "search": ("status", "missing", "findings", "causes", "total")}


def describe_event(event: dict) -> str:
    return f"event {event['index']} ({event['phase']}, {event['kind']} {json.dumps(event['query'])} on {event['collector']})"


def get_request_key(request: dict) -> str:
    return request["kind"] + json.dumps(request["query"])


def compute_oracle(schedule) -> dict[str, bytes]:
    """Returns the result of each request on the capture files. In a live schedule those are the files of tcpdump."""
    source = ["--model", schedule.workload.model, "--captures", schedule.oracle_captures, "--format", "json"]

    def run_offline(*arguments) -> bytes:
        result = subprocess.run([schedule.binaries / "kilntrace", *arguments, *source], check=False, capture_output=True,
                                env={"XDG_CACHE_HOME": schedule.directory / "cache", "TMPDIR": schedule.directory})
        if result.returncode not in (0, 3):
            schedule.report.add_violation("offline-error", f"{arguments} exits {result.returncode}: {result.stderr.decode()}")
        return result.stdout
    requests, path = schedule.list_requests(), schedule.directory / "all-queries.jsonl"
    explains = [request for request in requests if request["kind"] in EXPLAIN_KINDS]
    path.write_text("".join(json.dumps(request["query"]) + "\n" for request in explains))
    oracle = dict(zip(map(get_request_key, explains), run_offline("explain", "--queries", path).splitlines(keepends=True), strict=True))
    for request in requests:
        if request["kind"] in RESULT_KEYS:
            oracle[get_request_key(request)] = run_offline(request["kind"], "--start", request["query"]["start"], "--end", request["query"]["end"],
                                                           *["--limit", "10000"] * (request["kind"] == "search"))
    return oracle


def overlaps_fault(event: dict, fault: dict) -> bool:
    return fault["start"] < event["end"] and event["start"] < fault.get("end", float("inf")) + SETTLING_SECONDS


def must_answer(schedule, event: dict) -> bool:
    """Reports whether no fault excuses a refusal, or the absence of acknowledged data."""
    for fault in [*schedule.cluster.list_events("fault"), *schedule.open_faults.values()]:
        if overlaps_fault(event, fault) and (
                event["collector"] in fault["collectors"] or event["start"] < fault["start"] + MAX_RECOVERY_SECONDS and fault["collectors"]):
            return False
    return True


def check_response(schedule, event: dict, body: bytes) -> dict | None:
    """Checks P8, and returns the result if it is complete or partial."""
    report, duration = schedule.report, event["end"] - event["start"]
    result = json.loads(body) if event["code"] == 200 else {"status": f"HTTP {event['code']}" if event["code"] else "without a response"}
    report.counts[f"{event['kind']}: {result['status']}"] += 1
    is_silenced = any(fault["name"] in SILENCING_FAULTS and event["collector"] in fault["collectors"] and
                      fault["start"] < event["end"] and event["start"] < fault["end"] for fault in schedule.cluster.list_events("fault"))
    if event["code"] and not is_silenced:
        report.add_sample("longest request, in seconds", duration)
        if duration > MAX_QUERY_SECONDS:
            report.add_violation("query-time", f"{describe_event(event)} took {duration:.1f} s")
    if event["code"] not in (0, 200, 503):
        report.add_violation("availability", f"{describe_event(event)} got {event['code']}: {body[:300]}")
    if result["status"] not in ("complete", "partial"):
        if must_answer(schedule, event):
            rule = "overload" if b"overloaded" in body else "deadline" if b"did not finish within" in body else "availability"
            report.add_violation(rule, f"{describe_event(event)} got {event['code']}: {body[:300]}")
        return None
    if (result["status"] == "partial") != bool(result["missing"]):
        report.add_violation("wrong-missing", f"{describe_event(event)} is {result['status']} and lacks {result['missing']}")
    return result


def check_equality(schedule, event: dict, body: bytes, result: dict, expected_body: bytes) -> None:
    """Checks P7. Live agents cover more idle time than tcpdump's files, and the time after their stop is not_flushed, so the two differ there."""
    expected_body = FILE_DETAIL.sub(b"", expected_body)
    expected = json.loads(expected_body)
    is_settled = event["phase"] in SETTLED_PHASES and (is_final(result) or not schedule.is_safety_only)
    lacks_only_end = all(parse_time(missing["start"]) > schedule.workload.end - 2 * SECOND for missing in result["missing"])
    if result["status"] != "complete" and (not is_settled or schedule.is_live and lacks_only_end) or schedule.is_live and expected["status"] != "complete":
        return
    schedule.report.counts[f"{event['kind']}: compared with the capture files"] += 1
    for finding in [*result.get("findings", []), *expected.get("findings", [])]:
        if schedule.is_live and finding["kind"] == "unanswered":
            finding.pop("duration_ns", None)  # reaches to the end of the coverage
    keys = RESULT_KEYS.get(event["kind"], expected)
    differing = [key for key in keys if result.get(key) != expected.get(key)]
    if differing or event["kind"] in EXPLAIN_KINDS and body != expected_body:
        schedule.report.add_violation("wrong-" + event["kind"], f"{describe_event(event)} differs from the capture files in {differing}: "
                                      f"{result['status']}, expected {expected['status']}; missing {result['missing'][:2]}")


def check_missing(schedule, event: dict, result: dict) -> None:
    """Checks P1: once every agent has its acknowledgements, no result lacks time between a capture's first and last packet."""
    agents, workload = schedule.cluster.list_events("agent"), schedule.workload
    if len(agents) < len(workload.captures) or event["start"] < max(agent["end"] for agent in agents):
        return
    is_reachable = must_answer(schedule, event) and not any(
        fault["name"] == "archive-outage" and overlaps_fault(event, fault) for fault in schedule.cluster.list_events("fault"))
    schedule.report.counts["results checked for the absence of acknowledged time"] += 1
    for missing in result["missing"]:
        start, end = parse_time(missing["start"]), parse_time(missing["end"])
        has_no_power = not schedule.is_live and any(
            fault["kind"] == "host_unreachable" and missing["host"] in fault["hosts"] and fault["start_ns"] - SECOND < end for fault in workload.faults)
        is_captured = workload.latest_start < end and start < workload.end - SECOND and not has_no_power
        reasons = ("not_captured", "expired") + ("unavailable", "not_flushed") * is_reachable
        if is_captured and missing["reason"] in reasons:
            rule = "availability" if schedule.is_safety_only and missing["reason"] in ("unavailable", "not_flushed") else "lost-segment"
            return schedule.report.add_violation(rule, f"{describe_event(event)} lacks {missing}")


def check_incidents(schedule, event: dict, result: dict) -> None:
    """An incident must name a host of a true fault, or say that it may follow an incident that does, or one before the window."""
    faulty_hosts = {host for fault in schedule.workload.faults for host in fault["hosts"]}
    incidents = {incident["id"]: incident for incident in result["incidents"]}

    def get_hosts(incident: dict) -> set[str]:
        return set(incident.get("hosts") or [incident["host"]])

    def follows_fault(incident: dict, visited: frozenset = frozenset()) -> bool:
        return any(earlier not in incidents or get_hosts(incidents[earlier]) & faulty_hosts or follows_fault(incidents[earlier], visited | {earlier})
                   for earlier in incident.get("may_follow", []) if earlier not in visited)
    for incident in result["incidents"]:
        hosts = get_hosts(incident)
        is_right = bool(hosts & faulty_hosts)
        schedule.report.counts["incidents that name " + ("a faulty host" if is_right else f"a healthy host as {incident['kind']}")] += 1
        if not is_right and not follows_fault(incident):
            schedule.report.add_violation("false-incident", f"{describe_event(event)} is {result['status']}, and names {sorted(hosts)} as "
                                          f"{incident['kind']} at {incident['confidence']}; the faulty hosts are {sorted(faulty_hosts)}")


def list_causes(answer: dict) -> dict:
    """Returns the stated cause of each trace, without the ids of steps."""
    causes = {}
    for trace in answer["traces"]:
        if cause := trace.get("cause"):
            origin = next(node for node in trace["steps"] + trace.get("gaps", []) if node["id"] == cause["step"])
            causes[trace["id"]] = [origin.get(key) for key in ("type", "from", "to", "wire")]
    return causes


def check_cause_only(schedule, answers: dict) -> None:
    """Trace ids and causes of a complete cause-only answer must equal those of the whole answer."""
    for (kind, index), results in answers.items():
        whole = next((answer for answer in answers.get(("explain", index), []) if answer["status"] == "complete"), None)
        for answer in results if kind == "cause-only" and whole else []:
            if answer["status"] == "complete":
                schedule.report.counts["cause-only: compared with the whole answer"] += 1
                if list_causes(answer) != list_causes(whole):
                    schedule.report.add_violation("cause-only-differs", f"query {index}: {list_causes(answer)}, expected {list_causes(whole)}")


def check_truth(schedule, answers: dict, oracle: dict) -> None:
    """Checks P3 to P6 and the confident causes of every distinct answer. The scorer takes one answer for each query, so the oracle's fill up."""
    report, path = schedule.report, schedule.directory / "scored.jsonl"
    for kind in EXPLAIN_KINDS:
        requests = [request for request in schedule.list_requests() if request["kind"] == kind]
        recorded = [answers.get((kind, request["query_index"]), []) for request in requests]
        report.counts["distinct answers scored against the ground truth"] += sum(map(len, recorded))
        for round_index in range(max(map(len, recorded), default=0)):
            path.write_text("".join(json.dumps(results[round_index] if round_index < len(results) else json.loads(oracle[get_request_key(request)]),
                                               separators=(",", ":")) + "\n" for request, results in zip(requests, recorded)))
            score = json.loads(subprocess.run([schedule.binaries / "kilnsim", "score", "--truth", schedule.workload.directory / "truth.jsonl",
                                               "--format", "json", path, *["--cause-only"] * (kind == "cause-only")], check=False, capture_output=True).stdout)
            wrong = score["metrics"]["confident-causes-wrong"]
            report.counts["confident causes, the filling answers included"] += wrong["total"]
            report.counts["confident causes that are wrong"] += wrong["count"]
            if score["violation_count"] or wrong["count"]:
                kept_path = path.rename(path.with_name(f"scored-{kind}-{round_index}.jsonl"))
                report.add_violation("trace-invariant" if score["violation_count"] else "wrong-inference",
                                     f"{kept_path.name}: {wrong['count']} of {wrong['total']} confident causes are wrong; {score.get('violations')}")


def check_other_events(schedule) -> None:
    cluster, report = schedule.cluster, schedule.report
    for event in cluster.list_events("exit", "agent"):
        if event["kind"] == "exit" or event["code"] != 0:
            report.add_violation("process", json.dumps(event))
    for hold in cluster.list_events("hold"):
        report.counts["holds acknowledged"] += 1
        if any(hold["id"] not in event["listed"] for event in cluster.list_events("holds")):
            report.add_violation("lost-hold", hold["id"])
    for event in cluster.list_events("export"):
        if event["code"] not in (0, 3):
            report.add_violation("availability", json.dumps(event))
            continue
        report.counts["bundles verified"] += 1
        result = subprocess.run([cluster.kilntrace, "verify", event["path"]], check=False, capture_output=True, text=True)
        if result.returncode not in (0, 3 * event.get("is_previous", 0)):  # 3: of another solver revision
            report.add_violation("wrong-export", f"{event}: verify exits {result.returncode}: {result.stderr}")


def check_history(schedule) -> None:
    oracle, answers = compute_oracle(schedule), collections.defaultdict(list)
    for event in schedule.cluster.list_events(*EXPLAIN_KINDS, *RESULT_KEYS):
        if event["start"] < schedule.comparison_start:
            continue
        body = schedule.cluster.read_body(event)
        if (result := check_response(schedule, event, body)) is None:
            continue
        check_equality(schedule, event, body, result, oracle[get_request_key(event)])
        check_missing(schedule, event, result)
        if schedule.is_safety_only and result["status"] != "complete" and not (event["phase"] in SETTLED_PHASES and is_final(result)):
            continue  # its content depends on what had arrived
        if event["kind"] == "incidents":
            check_incidents(schedule, event, result)
        elif event["kind"] in EXPLAIN_KINDS and result not in answers[event["kind"], event["query_index"]]:
            answers[event["kind"], event["query_index"]].append(result)
    check_cause_only(schedule, answers)
    if not schedule.is_live and schedule.workload.faults:  # a replay changes the times by which the truth selects messages
        check_truth(schedule, answers, oracle)
    check_other_events(schedule)
    check_access(schedule)
    if not schedule.is_safety_only:
        check_consistency(schedule)
