"""Settings and installs as they come about by accident."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import kvpact
from kvpact.net.address import other_secrets, resolve_secret
from kvpact.notes import cache_path, write_note


@pytest.mark.parametrize("blank", ["\r", "\n", " \r\n", "\ufeff", "\ufeff\r\n"])
def test_a_blank_secret_is_none(monkeypatch, blank):
    monkeypatch.setenv("KVPACT_SECRET", blank)
    monkeypatch.setenv("KVPACT_OLD_SECRET", blank)
    assert resolve_secret(None) == resolve_secret(blank) == b"" and not other_secrets()
    assert resolve_secret(f"word{blank}") == f"word{blank}".encode()


def test_with_no_home_nothing_is_noted_in_the_working_folder(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    for name in ("HOME", "XDG_CACHE_HOME"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr(os, "getuid", lambda: 54321)
    with pytest.raises(OSError):
        write_note(cache_path("note"), [])
    assert not (tmp_path / "~").exists()


def test_a_backport_beside_kvpact_hides_no_standard_module_from_a_child(tmp_path):
    (tmp_path / "kvpact").symlink_to(Path(kvpact.__file__).parent)
    (tmp_path / "fractions.py").write_text("raise ImportError('an old backport')")
    host = f"""
import sys
sys.path.insert(next(n for n, path in enumerate(sys.path) if "-packages" in path), "{tmp_path}")
from kvpact.client import process
assert process.__file__.startswith("{tmp_path}")
sys.exit(process.Launcher().start("import fractions, kvpact").wait())
"""
    subprocess.run([sys.executable, "-E", "-c", host], check=True, timeout=60)
