"""The units in deploy/systemd."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import eventually

UNITS = Path(__file__).parents[2] / "deploy/systemd"
INSTALLED = "/opt/kvpact/bin/kvpact"
PROGRAM = str(Path(sys.executable).with_name("kvpact"))


def verify(folder, change=lambda text: text):
    """What systemd has against the units. It only warns of a setting that it does not know."""
    units = [folder / name for name in ("kvpact-store.service", "var-lib-kvpact.mount")]
    for unit in units:
        unit.write_text(change((UNITS / unit.name).read_text().replace(INSTALLED, PROGRAM)))
    done = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    return done.returncode, [line for line in done.stderr.splitlines() if "kvpact" in line]


@pytest.mark.systemd
def test_systemd_accepts_the_units_and_would_notice_a_mistake(tmp_path):
    assert verify(tmp_path) == (0, [])
    assert verify(tmp_path, lambda text: text.replace("RestartSec", "RestartSecs"))[1]


def test_the_units_command_starts_a_node(cluster, tmp_path):
    command = re.search(r"(?m)^ExecStart=(.*)", (UNITS / "kvpact-store.service").read_text())[1]
    flags = re.search(r'KVPACT_STORE_FLAGS="(.*)"', (UNITS / "store.env").read_text())[1]
    flags = re.sub(r"[\w.]+:\d+", lambda _: cluster.address(), flags)
    flags = flags.replace("400GiB", "1MiB").replace("/var/lib/kvpact", shlex.quote(str(tmp_path)))
    command = command.replace(INSTALLED, PROGRAM).replace("$KVPACT_STORE_FLAGS", flags)
    node = cluster.enter_context(subprocess.Popen(shlex.split(command), stdout=subprocess.PIPE))
    cluster.callback(node.kill)
    assert node.stdout.readline().startswith(b"listening on")
    assert node.stdout.readline().startswith(b"metrics on")
    eventually(lambda: (tmp_path / "kvpact.json").exists())
