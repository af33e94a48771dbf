"""Checks revocation and the audit log, as docs/security.md describes them."""
import collections
import json
import time

QUERY_ROLE, REVOKED_ROLE = "readers/alice", "readers/bob"
INIT_FLAGS = ["--reader", "alice", "--reader", "bob"]
MAX_REVOCATION_SECONDS = 5
UNCOPIED_SECONDS = 3  # for which an audit record may be on one disk only; it is copied each second


def revoke_reader(schedule) -> None:
    """Revokes a certificate that has an open connection to each reachable collector, and uses those after the promised time."""
    cluster = schedule.cluster
    connections = {collector.name: cluster.open_connection(collector, REVOKED_ROLE) for collector in schedule.list_reachable_collectors()}

    def record_statuses(expected: int) -> None:
        for name, connection in connections.items():
            connection.request("GET", "/api/v1/models")
            response = connection.getresponse()
            response.read()
            cluster.record({"kind": "access", "collector": name, "code": response.status, "expected": expected})
    record_statuses(200)
    cluster.run_command("revoke", cluster.credentials / f"{REVOKED_ROLE}.pem").check_returncode()
    time.sleep(MAX_REVOCATION_SECONDS)
    record_statuses(403)


def record_access(schedule) -> None:
    """Tries the revoked certificate on every collector, the replaced ones included, and reads the audit log."""
    cluster = schedule.cluster
    for collector in cluster.collectors:
        code, _ = cluster.send_request(collector, "GET", "/api/v1/models", role=REVOKED_ROLE)
        cluster.record({"kind": "access", "collector": collector.name, "code": code, "expected": 403})
    result = cluster.run_command("audit", "--format", "json", "--name", "alice", "--action", "query")
    cluster.record({"kind": "audit", "end": time.time(), "code": result.returncode}, result.stdout.encode())


def may_lose_record(schedule, event: dict) -> bool:
    """Reports whether the disk of event's collector was destroyed before another could copy the record."""
    faults = [fault for fault in schedule.cluster.list_events("fault") if event["collector"] in fault["collectors"]]
    copyable_time = max([event["start"]] + [fault["end"] for fault in faults if fault["name"] != "zone-loss" and
                                            fault["start"] - UNCOPIED_SECONDS < event["start"] < fault["end"]])
    return any(fault["name"] == "zone-loss" and event["start"] < fault["start"] < copyable_time + UNCOPIED_SECONDS for fault in faults)


def check_access(schedule) -> None:
    cluster, report = schedule.cluster, schedule.report
    for event in cluster.list_events("access"):
        report.counts["requests with a revoked certificate"] += event["expected"] == 403
        if event["code"] != event["expected"]:
            report.add_violation("revocation", json.dumps(event))
    for audit in cluster.list_events("audit"):
        records = [json.loads(line) for line in cluster.read_body(audit).splitlines()]
        logged = collections.Counter(json.dumps(json.loads(record["body"])) for record in records if record.get("body"))
        events = [event for event in cluster.list_events("explain", "cause-only") if event["start"] < audit["end"]]
        sent = collections.Counter(json.dumps(event["query"]) for event in events)
        answered = collections.Counter(json.dumps(event["query"]) for event in events
                                       if event["code"] == 200 and not may_lose_record(schedule, event))
        report.counts["answered queries sought in the audit log"] += answered.total()
        if audit["code"] not in (0, 3) or answered - logged or logged - sent:
            report.add_violation("audit", f"event {audit['index']} exits {audit['code']}, lacks {(answered - logged).total()} answered queries, "
                                          f"and has {(logged - sent).total()} that were not sent: {list(answered - logged)[:1]}")
