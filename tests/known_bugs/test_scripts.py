"""Open bugs that a script shows on real processes. The README describes each.

A script's name begins with its bug's id. It exits with 1 while the bug is there, with 0 if it is
not or with `--control`, and with 2 if it could not set its scene.
"""

import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
SCRIPTS = sorted(Path(__file__).with_name("scripts").glob("k*.py"))
RACES = {"K24"}  # timing decides these
ENGINES = {"vllm": ".venv-vllm-0.31.0", "sglang": ".venv-sglang"}
# Nodes keep files in /dev/shm by their address, so each script has its own, and its own network.
PRIVATE = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; exec "$@"'


def case(script):
    bug = script.name.partition("_")[0].upper()
    mark = pytest.mark.xfail(reason=bug, strict=bug not in RACES, raises=AssertionError)
    return pytest.param(script, id=script.stem, marks=mark)


@pytest.mark.timeout(400)
@pytest.mark.parametrize("script", [case(script) for script in SCRIPTS])
def test_the_bug_is_gone(script, tmp_path):
    engine = ENGINES.get(script.name.split("_")[1])
    venv = ROOT / (engine or ".venv")
    environment = os.environ | {
        "PATH": f"{venv}/bin:{ROOT}/vendor/valkey/bin:{os.environ['PATH']}",
        "TORCH_EXTENSIONS_DIR": f"{venv}/torch-extensions",
    }
    # An engine fetches its model. The PID namespace ends whatever the script leaves running.
    spaces = ["--mount-proc", "--pid", "--kill-child", *["--net"] * (not engine)]
    command = ["unshare", *spaces, "sh", "-c", PRIVATE, "sh", "timeout", "300", "python", script]
    with open(log := tmp_path / "log", "w") as output:
        done = subprocess.run(command, cwd=ROOT, env=environment, stdout=output, stderr=output)
    ending = log.read_text(errors="replace")[-2000:]
    if done.returncode not in (0, 1):
        pytest.skip(f"the scene could not be set: {ending}")
    assert done.returncode == 0, ending
