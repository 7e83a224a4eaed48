"""K896: a node has one spare log, whether or not a drive has confirmed its id."""

import os

import pytest

from kvpact.node.serve.logs import OWN_LOG
from kvpact.node.volume.directory import DataDirectory
from kvpact.protocol.debts import Debt


@pytest.mark.parametrize("guesses", [(True, False), (False, True)])
def test_debts_for_drives_outlast_the_directory(tmp_path, monkeypatch, guesses):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    node_id, debt = os.urandom(16), Debt(bytes(8), 1, 2).entry(bytes(16), 3)
    with DataDirectory(tmp_path / "a", 2 << 20, new_id=node_id, is_guess=guesses[0]) as before:
        before.append_log(OWN_LOG, [debt])
    with DataDirectory(tmp_path / "b", 2 << 20, new_id=node_id, is_guess=guesses[1]) as after:
        assert after.logs == {OWN_LOG: [debt]}
    with DataDirectory(tmp_path / "c", 2 << 20, is_guess=True) as neighbour:
        assert not neighbour.logs
