#!/usr/bin/env python3
"""A gRPC server on port 50051 has moved, and its client has a connection from before the captures, from port 20000. With --control it is 41000."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("../shared/cases/round5/lib"))
import field_site as field

SERVER_PORT = 50051


def check_site(directory: str, has_trigger: bool) -> list[str]:
    site = field.FieldSite(directory, dict(field.GRPC_PROTOCOL, ports=[str(SERVER_PORT)]), {"app-3": True})
    site.components["timetable"]["ports"] = [SERVER_PORT]
    site.add_grpc_profile()
    site.build_from_spans()
    site.next_port = 19999 if has_trigger else 40999
    connection = field.GRPCConnection(site, "app-1", "app-3", SERVER_PORT, 1)
    site.packets, site.next_port = {host: [] for host in site.packets}, 45000

    def add_call_packets(start: float, train: int) -> tuple[float, bool]:
        end = start + 0.00005 + site.draw_delay(0.002)
        connection.send_call(start, end, "/rail.Timetable/GetTrain", bytes([8, train]), 5 if train % 10 == 0 else 0)
        return end, train % 10 == 0
    site.add_journeys(add_call_packets)
    site.write_captures(field.DURATION)
    answer = site.explain_journeys()
    call_count = sum("GetTrain" in step["type"] for step in field.list_steps(answer))
    return [f"the answer has {call_count} of 40 gRPC calls"] * (call_count != 40) + site.compare_answer(answer)


field.run_with_control(check_site)
