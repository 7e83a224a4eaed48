"""Open bugs that a script in scripts/ shows on real processes.

A script exits with 1 if its bug is there, 0 if it is not, and 2 if it could not set its scene. With
`--control` it leaves the trigger out. A fix replaces its script with a test of its own.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT, SCRIPTS = Path(__file__).parents[2], Path(__file__).with_name("scripts")


class StillThereError(Exception):
    pass


def open_bugs():
    """Each line of the list has an id, a script, and "race" if the bug may not always show."""
    for line in (SCRIPTS / "open.txt").read_text().splitlines():
        bug, script, *remarks = line.split()
        expected = pytest.mark.xfail(reason=bug, raises=StillThereError, strict=not remarks)
        yield pytest.param(script, id=bug, marks=expected)


@pytest.mark.slow
@pytest.mark.cores(4)
@pytest.mark.timeout(630)
@pytest.mark.parametrize("script", list(open_bugs()))
def test_the_promise_holds(script, tmp_path):
    programs = f"{sys.prefix}/bin:{ROOT}/vendor/valkey/bin:{os.environ['PATH']}"
    environment = os.environ | {"PATH": programs}
    command = ["timeout", "-k", "5", "600", sys.executable, SCRIPTS / f"{script}.py"]
    with open(log := tmp_path / "log", "w") as output:  # what it leaves running would hold a pipe
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        status = subprocess.call(command, cwd=ROOT, env=environment, **streams)
    said = log.read_text(errors="replace")[-4000:]
    assert not any(sign in said for sign in ("ImportError", "ModuleNotFoundError", "SyntaxError"))
    if status == 1:
        raise StillThereError(said)
    assert status == 0, said
