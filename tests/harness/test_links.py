"""Capped links, in network namespaces that the tests' own commands make."""

import json
import os
import subprocess
import sys
import time

import pytest

BENCH = f"{sys.executable} -m kvpact bench --json --ranks 2 --store-nodes 2 --capacity 64MiB"
BENCH += " --slice-bytes 16KiB --request-blocks 8"
MBIT_IN_BLOCKS = 1e6 / 8 / (2 * 16384)


def shell(script, **more):
    return subprocess.run(script, shell=True, capture_output=True, text=True, timeout=110, **more)


def report_of(script):
    result = shell(script)
    assert result.stdout, result.stderr
    return json.loads(result.stdout)


@pytest.mark.slow
@pytest.mark.usefixtures("own_network")
class TestOnRealLinks:
    @pytest.mark.parametrize(
        ("link", "way"),
        [("--node-mbit 10", "node_inbound"), ("--replica-mbit 20", "replica_outbound")],
    )
    def test_no_more_is_stored_than_the_links_carry(self, link, way):
        report = report_of(f"{BENCH} {link} --seconds 5 --warmup 1 --rate 500 --mix 1:0")
        assert 0 < report["stored_per_s"] < 1.1 * 20 * MBIT_IN_BLOCKS
        assert 0.3 < report["link_use"][way] < 1.05

    def test_the_use_of_links_that_have_room(self):
        report = report_of(f"{BENCH} --node-mbit 200 --seconds 4 --rate 200 --mtu 1500")
        assert report["stored_ratio"] == 1
        assert report["times_sick"] == report["broken_epochs"] == 0
        for way, blocks in (("node_inbound", "stored_per_s"), ("node_outbound", "hit_per_s")):
            share = report[blocks] / (400 * MBIT_IN_BLOCKS)
            assert report["link_use"][way] == pytest.approx(share, rel=0.2)

    def test_faults_reach_a_node_behind_a_link(self):
        faults = "'1 partition node:0 for=3; 5 restart rank:0.1' --replica-machines 2"
        report = report_of(f"{BENCH} --node-mbit 200 --seconds 10 --rate 100 --faults {faults}")
        assert report["times_sick"] >= 2 and report["broken_epochs"] >= 1
        assert report["violations"] == 0 < report["series"]["stored"][-1]

    def test_single_packets_are_lost_each_way(self, tmp_path):
        (tmp_path / "echo.py").write_text(ECHO)
        assert 0.72 < float(shell(f"{sys.executable} {tmp_path}/echo.py").stdout) < 0.9

    def test_a_real_device_is_capped_and_then_left_as_it_was(self):
        run = f"{BENCH} --seconds 3 --rate 500 --mix 1:0 --node-mbit 10 --cap-device lo"
        run += f" --rank-machines 127.0.0.1 --machine 127.0.0.1 --start-at {time.time() + 8}"
        script = f"ip link set lo up mtu 9000; {run}; tc qdisc; ip -brief link"
        figures, *after = shell(f"unshare -rn sh -c '{script}'").stdout.splitlines()
        assert 0 < json.loads(figures)["stored_per_s"] < 1.1 * 20 * MBIT_IN_BLOCKS
        assert not [line for line in after if "tbf" in line or "ingress" in line or "kvp" in line]


ECHO = """
import contextlib, socket, sys
from kvpact.harness.cluster import Context, Process
from kvpact.harness.cluster.network import Link, Switch, enter_private_network

SERVER = '''
import socket
s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 7)); print(flush=True)
while True: s.sendto(*s.recvfrom(9))
'''
enter_private_network()
with contextlib.ExitStack() as stack, socket.socket(type=socket.SOCK_DGRAM) as s:
    host = Switch(stack, Context()).add_host(Link(1e8, loss=0.1))
    server = Process("echo", [sys.executable, "-c", SERVER], Context())
    server.inside = host.entrance
    stack.callback(server.kill)
    server.start()
    answers = 0
    for timeout_s in [0.005] * 1000 + [1]:
        s.settimeout(timeout_s)
        s.sendto(b"?", (host.address, 7))
        with contextlib.suppress(TimeoutError):
            while s.recv(9):
                answers += 1
                if timeout_s < 1:
                    break
    print(answers / 1001)
"""


def test_a_missing_program_or_right_is_named(tmp_path):
    assert "`unshare`" in shell(f"{BENCH} --node-mbit 9", env={"PATH": str(tmp_path)}).stderr
    for program in ("unshare", "nsenter", "ip", "tc"):
        (tmp_path / program).write_text("#!/bin/sh\necho Operation not permitted >&2; exit 1")
        (tmp_path / program).chmod(0o755)
    result = shell(f"{BENCH} --node-mbit 9", env=os.environ | {"PATH": str(tmp_path)})
    assert result.returncode == 2 and "Operation not permitted); run as root" in result.stderr


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("--loss 0.01", "give --node-mbit"),
        ("--buffer-ms 2", "--buffer-ms is for links"),
        ("--capped-outside", "need --node-mbit"),
        ("--node-mbit 9 --store 127.0.0.1:1", "needs --cap-device or --capped-outside"),
    ],
)
def test_link_options_that_would_do_nothing_are_refused(words, message):
    assert message in shell(f"{BENCH} {words}").stderr
