"""Open bugs of offloads with two copies. See the README."""

import time

import pytest


@pytest.mark.xfail(reason="K901", strict=False, raises=pytest.fail.Exception)
def test_an_offload_succeeds_although_its_stored_block_expires_meanwhile(cluster):
    for rack in "abc":
        cluster.node("16MiB", "--rack", rack)
    replica = cluster.replica(1)
    for number in range(60):
        keys = [b"%d %d" % (number, at) for at in range(4)]
        replica.run("offload", keys, range(4), expire_s=0.06)
        until = time.monotonic() + 0.1
        while time.monotonic() < until:
            done = replica.run("offload", keys, range(4), if_absent=True, copies=2, expire_s=600)
            if number > 5 and "no_second_copy" in done.reasons:  # all links are open by then
                pytest.fail("it failed with no fault")
