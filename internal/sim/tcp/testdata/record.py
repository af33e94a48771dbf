#!/usr/bin/env python3
"""Records the client's side of one kernel TCP connection as CASE.pcap, in network namespaces of its own. It needs root.

Usage: record.py (syn-retries | zero-window | reboot | single-loss)
"""
import os
import socket
import subprocess
import sys
import time

SERVER = ("198.51.100.3", 8081)
PORT_DOWN, PORT_UP = "ip link set server nomaster", "ip link set server master switch"
LOSE_ONE = "ip netns exec server nft 'add table ip t; add chain t c { type filter hook input priority 0; }; add rule t c ip length > 60 quota until 100 bytes drop'"
# By case: the size of the write that the client makes every 50 ms, and the command that precedes the write with each index.
CASES = {
    "syn-retries": (16, {0: PORT_DOWN, 170: PORT_UP}),
    "zero-window": (1000, {20: "kill -STOP $SERVER", 160: "kill -CONT $SERVER"}),
    "reboot": (16, {20: PORT_DOWN + "; kill -KILL $SERVER; ip netns exec server nft 'add table ip t; add chain t c { type filter hook output priority 0; };"
                    " add rule t c tcp flags & rst == 0 drop'", 70: PORT_UP}),
    "single-loss": (16, {20: LOSE_ONE}),
}


def run_shell(command):
    subprocess.run(["nsenter", f"--net=/proc/{os.environ['SWITCH']}/ns/net", "sh", "-c", command], check=True)


def run_server():
    listener = socket.create_server(SERVER)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    connection, _ = listener.accept()
    while connection.recv(1 << 16):
        pass


def run_client(case):
    size, commands = CASES[case]
    client = socket.socket()
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    client.setblocking(False)
    for index in range(240):
        if index in commands:
            run_shell(commands[index])
        if index == 0:
            client.connect_ex(SERVER)
        try:
            client.send(bytes(size))
        except OSError:  # not yet connected, or reset
            pass
        time.sleep(0.05)


def record_case(case):
    os.environ["SWITCH"] = str(os.getpid())
    run_shell("mount -t tmpfs none /run && ip link add switch up type bridge")
    for host, number in (("client", 2), ("server", 3)):
        run_shell(f"ip netns add {host} && ip link add {host} master switch up type veth peer name link0 address 02:00:00:00:00:0{number} netns {host} && "
                  f"ip -n {host} address add 198.51.100.{number}/24 dev link0 && ip -n {host} link set link0 up && "
                  f"ip -n {host} neighbour add 198.51.100.{5 - number} lladdr 02:00:00:00:00:0{5 - number} dev link0")
    tap = subprocess.Popen(f"exec ip netns exec client tcpdump -Z root -s 80 --immediate-mode -i link0 -w {case}.pcap tcp", shell=True)
    server = subprocess.Popen(["ip", "netns", "exec", "server", sys.executable, __file__, "--server"])
    os.environ["SERVER"] = str(server.pid)
    time.sleep(2)
    subprocess.run(["ip", "netns", "exec", "client", sys.executable, __file__, "--client", case], check=False)
    server.kill()
    tap.terminate()
    tap.wait()


match sys.argv[1:]:
    case ["--server"]:
        run_server()
    case ["--client", name]:
        run_client(name)
    case ["--isolated", name]:
        record_case(name)
    case [name]:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, __file__, "--isolated", name])
