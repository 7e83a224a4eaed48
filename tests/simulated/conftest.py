import pytest


@pytest.fixture(autouse=True)
def shape(rank_layout, monkeypatch):
    """So the marks of cluster.py also apply to simulated replicas whose seed draws no shape."""
    monkeypatch.setattr("simulation.world.DEFAULT_SHAPE", rank_layout)
