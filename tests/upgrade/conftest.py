import os

import pytest
from cluster import Cluster

from benchmarks.upgrade.rig import RELEASES, Fleet


class MixedCluster(Fleet, Cluster):
    together = True


@pytest.fixture
def fleet():
    if not all(map(os.path.exists, RELEASES.values())):
        pytest.skip("run scripts/install-previous first")
    with MixedCluster() as fleet:
        yield fleet
