"""Checks that the results of one history agree with each other and with the captured packets. It needs no ground truth, so it covers live seeds."""
import collections
import itertools
import json
import struct
import subprocess

from workload import SECOND, format_time, parse_time, read_frames

PACKET_COUNT_OFFSET = 69  # in a segment's header; see docs/formats.md
SAMPLE_SIZE = 12
PAGE_SIZE = 97


def count_packets(body: bytes) -> int:
    """Returns the packet count of the segments in a response of /api/v1/window."""
    offset, counts = 4 + struct.unpack_from("<I", body)[0], []
    while offset < len(body):
        counts.append(struct.unpack_from("<I", body, offset + 4 + PACKET_COUNT_OFFSET)[0])
        offset += 4 + struct.unpack_from("<I", body, offset)[0]
    return sum(counts)


def record_reads(schedule, phase: str) -> None:
    """Records each host's packet count, the pages of a search, the traces of findings and incidents, and timelines."""
    cluster, workload, collectors = schedule.cluster, schedule.workload, itertools.cycle(schedule.list_reachable_collectors())

    def send_read(kind: str, path: str, **context) -> dict:
        collector = next(collectors)
        code, body = cluster.send_request(collector, "GET", "/api/v1/" + path)
        if kind == "packets" and code == 200:
            body = json.dumps({"count": count_packets(body)}).encode()
        cluster.record({"kind": kind, "phase": phase, "collector": collector.name, "path": path, "code": code, **context}, body)
        return json.loads(body) if code == 200 else {}
    window = {"start": format_time(workload.start + 2 * SECOND), "end": format_time(workload.start + 9 * SECOND)}
    span = "start={start}&end={end}".format(**window)
    for host in send_read("read", f"status?{span}").get("hosts", []):
        send_read("packets", f"window?host={host['host']}&start={format_time(workload.start - SECOND)}&end={format_time(workload.end + SECOND)}", host=host["host"])
    findings, cursor = send_read("whole-search", f"search?{span}&limit=10000").get("findings", []), ""
    while cursor := send_read("page", f"search?{span}&limit={PAGE_SIZE}" + f"&cursor={cursor}" * bool(cursor)).get("next_cursor"):
        pass
    findings = [finding for finding in findings if finding.get("trace")]
    sample = findings[::len(findings) // SAMPLE_SIZE + 1]
    for finding in sample:
        send_read("trace", f"traces/{finding['trace']}", finding=finding)
    for incident in send_read("read", f"incidents?{span}").get("incidents", []):
        for example in incident["examples"]:
            send_read("trace", f"traces/{example}")
    for finding in sample[::4]:
        start = parse_time(finding["time"]) - SECOND // 10
        query = {"start": format_time(start), "end": format_time(start + SECOND // 5), "component": finding["from"]}
        send_read("timeline", "timeline?start={start}&end={end}&component={component}".format(**query), query=query)


def list_step_violations(trace: dict):
    """Yields the violations of P4 to P6, and each message that trace has twice."""
    steps = {step["id"]: step for step in trace["steps"]}
    for step in steps.values():
        if step["label"] not in ("observed", "inferred") or not step["rule"] or (step["label"] == "observed") != bool(step.get("evidence")):
            yield f"{step['id']} has no label or rule, or a label that its evidence contradicts"
        if step["label"] == "inferred" and step["kind"] != "timer" and step["from_host"] != step["to_host"]:
            yield f"{step['id']} is inferred between hosts"
        if step["kind"] != "timer" and step.get("receive_time") and step["send_time"] >= step["receive_time"]:
            yield f"{step['id']} is not sent before it is received"
        for earlier in (steps[name] for name in [step["parent"], *step["after"]] if name in steps):
            if earlier.get("receive_time") and earlier["receive_time"] > step["send_time"]:
                yield f"{step['id']} is sent before {earlier['id']} is received"
    for wire, count in collections.Counter(json.dumps(step["wire"]) for step in steps.values() if step.get("wire")).items():
        if count > 1:
            yield f"{count} steps are the message {wire}"


def check_traces(schedule, results: list[tuple[dict, dict]]) -> None:
    """Checks each step, that a captured packet is behind each piece of evidence, and that complete answers agree on each trace."""
    report, first_seen, checked = schedule.report, {}, set()
    capture_times = {format_time(time) for path in schedule.oracle_captures.iterdir() for time, _ in read_frames(path)}
    for event, result in results:
        for trace in result.get("traces", []):
            encoded = json.dumps(trace)
            if result["status"] == "complete" and event["kind"] != "cause-only":
                report.counts["traces of complete answers compared by id"] += trace["id"] in first_seen
                index, expected = first_seen.setdefault(trace["id"], (event["index"], encoded))
                if encoded != expected:
                    report.add_violation("trace-differs", f"trace {trace['id']} differs between events {index} and {event['index']}")
            if encoded in checked:
                continue
            checked.add(encoded)
            report.counts["steps checked for label, order and evidence"] += len(trace["steps"])
            for message in list_step_violations(trace):
                report.add_violation("trace-invariant", f"event {event['index']}, trace {trace['id']}: {message}")
            for evidence in (evidence for step in trace["steps"] for evidence in step.get("evidence", [])):
                if evidence["capture_time"] not in capture_times:
                    report.add_violation("invented-evidence", f"event {event['index']}, trace {trace['id']}: {evidence}")


def check_repetitions(schedule, results: list[tuple[dict, dict]]) -> None:
    """A complete answer must equal every other one to its query, and stay complete once the faults have ended."""
    first_complete = {}
    for event, result in results:
        if event["kind"] not in ("explain", "cause-only"):
            continue
        key = json.dumps(event["query"])
        if key in first_complete and (result["status"] == "complete" or event["phase"] in ("final", "archived", "restored")):
            schedule.report.counts["answers compared with an earlier complete one"] += 1
            if result != first_complete[key][1]:
                schedule.report.add_violation("complete-changed", f"event {event['index']} is {result['status']}, and differs from event "
                                              f"{first_complete[key][0]}; missing {result['missing'][:2]}")
        elif result["status"] == "complete":
            first_complete[key] = event["index"], result


def check_packet_counts(schedule, results: list[tuple[dict, dict]]) -> None:
    """Checks P1 and P2: each phase serves as many packets as the host's capture has, or under a mirror port as the first phase."""
    expected = {path.stem: len(read_frames(path)) for path in schedule.oracle_captures.iterdir()}
    for event, result in results:
        if event["kind"] == "packets":
            schedule.report.counts["packets counted in the served segments"] += result["count"]
            count = expected.setdefault(event["host"], result["count"])
            if not count - schedule.is_live <= result["count"] <= count:  # an agent need not capture the end marker
                schedule.report.add_violation("packet-count", f"event {event['index']} ({event['phase']}): {event['host']} has {result['count']}, expected {count}")


def check_findings(schedule, results: list[tuple[dict, dict]]) -> None:
    """The pages of a search must add up to it, and each id must open one trace, which states the finding's cause."""
    report = schedule.report
    for event, result in results:
        if event["kind"] == "whole-search":
            pages = [page for other, page in results if other["kind"] == "page" and other["phase"] == event["phase"]]
            report.counts["pages compared with the whole search"] += len(pages)
            if [finding for page in pages for finding in page["findings"]] != result["findings"] or result["total"] != len(result["findings"]):
                report.add_violation("wrong-page", f"the pages in the phase {event['phase']} differ from event {event['index']}")
        elif event["kind"] == "trace":
            report.counts["ids of findings and incidents opened"] += 1
            cause = event.get("finding", {}).get("cause")
            if len(result["traces"]) != 1:
                report.add_violation("wrong-id", f"event {event['index']} is {result['status']} with {len(result['traces'])} traces")
            elif cause and result["status"] == "complete" and not any(gap["step"] is None and gap["reason"] != "not_sent" for gap in result["traces"][0].get("gaps", [])):
                nodes = {node["id"]: node for node in result["traces"][0]["steps"] + result["traces"][0].get("gaps", [])}
                origins = {nodes[node["cause"]].get("type") for node in nodes.values() if node.get("cause")}
                report.counts["causes of findings compared with their traces"] += 1
                if cause["type"] not in origins and event["finding"]["kind"] == "failure":
                    report.add_violation("wrong-finding", f"event {event['index']}: the finding's cause is {cause}, and the trace's are {origins}")


def check_timelines(schedule, results: list[tuple[dict, dict]]) -> None:
    for event, result in results:
        if event["kind"] == "timeline" and (result["status"] == "complete" or not schedule.is_live):
            expected = json.loads(subprocess.run([
                schedule.binaries / "kilntrace", "timeline", *(f"--{name}={value}" for name, value in event["query"].items()), "--format=json",
                "--model", schedule.workload.model, "--captures", schedule.oracle_captures], check=False, capture_output=True,
                env={"XDG_CACHE_HOME": schedule.directory / "cache", "TMPDIR": schedule.directory}).stdout)
            schedule.report.counts["timeline visits compared with the capture files"] += len(expected["requests"])
            if result["requests"] != expected["requests"]:
                schedule.report.add_violation("wrong-timeline", f"event {event['index']} is {result['status']}, and differs from the capture files")


def check_consistency(schedule) -> None:
    results = []
    for event in schedule.cluster.list_events("explain", "cause-only", "read", "packets", "whole-search", "page", "trace", "timeline"):
        result = json.loads(schedule.cluster.read_body(event)) if event["code"] == 200 else {"status": "refused"}
        if result.get("status") != "refused":
            results += [(event, result)] * (event.get("start", float("inf")) >= schedule.comparison_start)
        elif "path" in event:
            schedule.report.add_violation("availability", f"event {event['index']} ({event['phase']}, {event['path']}) got {event['code']}: "
                                          f"{schedule.cluster.read_body(event)[:300]}")
    for check_results in (check_traces, check_repetitions, check_packet_counts, check_findings, check_timelines):
        check_results(schedule, results)
