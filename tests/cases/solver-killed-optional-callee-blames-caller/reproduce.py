#!/usr/bin/env python3
"""counter calls the hidden shelves for 25% of its requests, and fails 2% by itself. shelves is down for 10 s. With --control every request calls it."""
import json
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "../shared/cases/round5/lib")
from unseen_site import (
    EPOCH,
    IS_CONTROL,
    Script,
    ScriptedSite,
    find_origin,
    get_parcel,
    list_steps,
    require_complete,
    run_reproduction,
)

CALL_SHARE, REQUEST_RATE = 1 if IS_CONTROL else 0.25, 100


def script_request(site: ScriptedSite, now: float, parcel: int, aborted_parcels: set[int] | None = None) -> Script:
    """shelves is down if aborted_parcels is given. It receives parcel if the request calls shelves."""
    script = Script(site, now, parcel)
    outer, status = script.add_call(None, "Book", "counter", "kiosk"), "OK"
    if site.random.random() < 0.02:
        status = "Unavailable"
    elif site.random.random() < CALL_SHARE:
        inner = script.add_call(outer, "Reserve", "shelves", delay=0.0001)
        if aborted_parcels is None:
            script.add_reply(inner, "OK", 0.001)
        else:
            aborted_parcels.add(parcel)
            status = "Unavailable"
    script.add_reply(outer, status)
    return script


def find_violations(directory: str) -> list[str]:
    site = ScriptedSite(directory, "http1", [("Book", "call", False), ("Reserve", "call", False)], {"lobby": False, "dock": True}, [
        ("kiosk", "Kiosk", "lobby", None, ["counter"]), ("counter", "Counter", "dock", 7416, ["shelves"]), ("shelves", "Shelves", "dock", 7417, [])])
    for index in range(2000):
        site.add_to_profile(script_request(site, index * 0.02, index))
    site.build_model()
    scripts, aborted_parcels, now = [], set(), 10.0
    while (now := now + site.random.expovariate(REQUEST_RATE)) < 30:
        scripts.append(script_request(site, now, len(scripts), aborted_parcels if 15 < now < 25 else None))
    site.add_to_captures(scripts)
    site.write_captures(45)
    replies = [step for step in list_steps(require_complete(site.explain_window(14, 26, "--failures")))
               if step["to"] == "kiosk" and get_parcel(step["parent_step"]) in aborted_parcels]
    wrong = [reply for reply in replies if find_origin(reply)["to"] == "kiosk" and reply["cause_confidence"] >= 0.99]
    result = site.run_command("incidents", "--start", str(EPOCH + 12), "--end", str(EPOCH + 28), "--format", "json")
    incidents = [(incident["kind"], incident["components"], incident["confidence"]) for incident in json.loads(result.stdout)["incidents"]]
    if len(wrong) > 0.05 * len(replies):
        return [f"{len(wrong)} of {len(replies)} aborted calls to shelves are stated as counter's own failure at 0.99 or more; the incidents are {incidents}"]
    return []


run_reproduction(find_violations)
