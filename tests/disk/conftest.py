import pytest


@pytest.fixture
def as_a_large_node(monkeypatch):
    """A rig's small memory gives reads the same share as one of over 32 MiB does."""
    monkeypatch.setattr("kvpact.node.disk.reader.LEAST_AHEAD_BYTES", 0)
