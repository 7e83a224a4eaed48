"""An open bug of encryption. See the README."""

import pytest

OLD, NEW = (f"prod:{digit * 64}" for digit in "12")


@pytest.mark.xfail(reason="K861", strict=True, raises=AssertionError)
def test_a_block_whose_key_was_removed_can_be_stored_again(cluster):
    for keys in OLD, NEW:
        replica = cluster.replica(ranks=1, encryption_keys=keys)
        if not all(replica.run("offload", [b"key"], [0]).ok):
            pytest.fail("the scene could not be set")
    assert all(replica.run("reload", [b"key"], [0]).ok)
