"""`--exit-with-parent` leaves no node behind, however early the parent ends."""

import os
import subprocess
import sys
from contextlib import suppress

import psutil
import pytest
from cluster import eventually

from kvpact.harness.cluster.process import is_running

NODE = f"{sys.executable} -m kvpact store --listen 127.0.0.1:0 --capacity 1MiB --exit-with-parent"
# It adopts orphans, as a container's first process does.
ADOPTER = """
import ctypes, subprocess, sys
ctypes.CDLL(None).prctl(36, ctypes.c_long(1))
subprocess.run(["sh", "-c", sys.argv[1]])
sys.stdin.read()
"""


@pytest.mark.parametrize(
    "node",
    [f"setsid {NODE}", f"setsid {NODE} $$", f"{NODE} $$"],
    ids=["own session", "own session, named parent", "adopted within its session"],
)
def test_a_node_ends_if_its_parent_ended_before_it_began(node):
    script = f"(sleep 0.3; exec {node}) >/dev/null & echo $!"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", ADOPTER, script], **pipes) as adopter:
        orphan = psutil.Process(int(adopter.stdout.readline()))
        try:
            eventually(lambda: not is_running(orphan))
        finally:
            with suppress(psutil.NoSuchProcess):
                orphan.kill()


def test_a_node_in_its_own_session_lives_as_long_as_the_parent_that_it_names():
    script = f"setsid {NODE} $$ & echo $!; exec >&-; read line"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(["sh", "-c", script], **pipes) as parent:
        node = psutil.Process(int(parent.stdout.readline()))
        try:
            assert parent.stdout.readline().startswith("listening on")
            assert os.getsid(node.pid) == node.pid and psutil.wait_procs([node], 0.5)[1]
            parent.kill()
            eventually(lambda: not is_running(node))
        finally:
            with suppress(psutil.NoSuchProcess):
                node.kill()


def test_a_node_that_cannot_know_its_parent_says_what_to_give():
    done = subprocess.run(
        NODE.split(), start_new_session=True, capture_output=True, text=True, timeout=15
    )
    assert done.returncode == 2 and "--exit-with-parent $$" in done.stderr
