"""The last 20 lines of CI name what failed, and a run passes only if every stage has."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from parallel.test_parallel import SAMPLE, run_pytest

NOISE = "a line of no interest\n" * 50
PASSING = NOISE + "7 passed, 2 xfailed, 1 xpassed in 3.10s\n" + NOISE


@pytest.fixture
def summary(tmp_path):
    """Each stage is its log and its status, or None for one that it lacks."""

    def summary(seconds=60, **stages):
        shutil.copy("/proc/stat", tmp_path)
        for name, files in stages.items():
            for kind, content in zip(("log", "status"), files, strict=True):
                if content is not None:
                    (tmp_path / f"{name}.{kind}").write_text(str(content))
        program = Path(__file__).with_name("summary.py")
        command = [sys.executable, "-S", program, tmp_path, str(seconds), "4800", *stages]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == (not done.stdout.endswith(" 0 failed\n")), done.stderr
        return "\n".join(done.stdout.splitlines()[-20:])

    return summary


def test_a_good_run_ends_with_its_count(summary):
    assert summary(install=("", 0), quick=(PASSING, 0)).endswith("none\n8 passed, 0 failed")


def test_each_failed_test_is_named_with_its_error_and_stalls_are_counted(summary, tmp_path):
    (tmp_path / "test_broken.py").write_text("import nothing_of_this_name")
    said = summary(quick=(run_pytest(tmp_path, SAMPLE).stdout + NOISE, 1), slow=(PASSING, 0))
    assert "quick: test_sample.py::test_fails: assert (1 + 1) == 3" in said
    assert "test_dies: its process ended with status 0" in said
    assert "test_leaves_a_mess: RuntimeError" in said
    assert "quick: test_broken.py" in said
    assert "1 tests were skipped for a stall" in said
    assert said.endswith("\n10 passed, 4 failed")


def test_a_stage_without_a_failing_test_shows_its_last_lines(summary):
    said = summary(
        install_sglang=(NOISE + "[Errno 28] No space left on device\n", 1),
        sglang=(None, None),
        wheel=(NOISE + "late: 1 violation\n", 1),
    )
    assert "install_sglang: [Errno 28]" in said and "wheel: late: 1 violation" in said
    assert "The disk may be too full" in said and "count as failed: sglang" in said
    assert said.endswith("\n0 passed, 3 failed")


def test_a_run_that_was_stopped_fails_though_no_test_has(summary):
    said = summary(4801, quick=("UNFINISHED a.py::test_hangs\n" + "7 passed in 3.10s\n", None))
    assert "a.py::test_hangs" in said and "stopped itself" in said
    assert said.endswith("\n7 passed, 1 failed")
