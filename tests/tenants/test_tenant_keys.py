"""Tenants share no block, and keys carry their tenant."""

import asyncio
import pickle

import pytest
from cluster import agreed, together_and_apart

from kvpact import Reason
from kvpact.aio import AsyncExecutor
from kvpact.keys.forms import place_of

HASHES = [b"a", b"b", b"c" * 64]
TENANTS = [None, "acme", "Acme", "null"]


@together_and_apart
@pytest.mark.parametrize("placed", [False, True], ids=["plain", "placed"])
def test_each_tenant_has_its_own_block_under_the_same_key(cluster, placed):
    cluster.node(), cluster.node()
    replica, exact = cluster.replica(2), {}
    for tenant in TENANTS:
        match = replica.run("match", HASHES, tenant=tenant)
        keys, named = (match.keys, None) if placed else (HASHES, tenant)
        assert not any(replica.run("lookup", keys, tenant=named).ok)
        replica.fill(0, tenant)
        stored = replica.run("offload", keys, [0] * 3, if_absent=True, tenant=named)
        assert set(stored.verdicts) == {"stored"}
        exact[tenant] = stored.exact_keys
    for tenant in TENANTS:
        match = replica.run("match", HASHES, tenant=tenant)
        assert match.leading_hits == 3 * placed
        for keys, named in ((match.keys if placed else HASHES, tenant), (exact[tenant], None)):
            replica.fill(3, "nothing")
            assert all(replica.run("reload", keys, [1, 2, 3], tenant=named).ok)
            assert replica.holds(3, tenant)


def test_a_chain_keeps_its_tenant_and_has_its_own_homes(cluster):
    cluster.node()
    replica, chain = cluster.replica(1, slice_bytes=64), [b"%d" % n for n in range(600)]
    first = replica.run("match", chain[:2], tenant="acme")
    end = pickle.loads(pickle.dumps(first.end))
    keys = first.keys + end.extend(chain[2:])
    assert all(replica.run("offload", keys, [0] * 600).ok)
    assert replica.run("match", chain, tenant="acme").leading_hits == 600
    assert replica.run("match", chain[2:], after=end).leading_hits == 598
    other = replica.run("match", chain, tenant="other")
    assert set(map(place_of, keys)).isdisjoint(map(place_of, other.keys))
    with pytest.raises(ValueError, match="chain of tenant 'acme'"):
        replica.run("match", chain[2:], after=end, tenant="other")


def test_a_chains_end_that_release_0_9_pickled_has_no_tenant():
    end = pickle.loads(
        b"\x80\x02ckvpact.client.results\nChainEnd\n"
        b"q\x00)\x81q\x01]q\x02(X\x02\x00\x00\x00g1q\x03NK\x00eb."
    )
    assert (end.generation, end.tenant, len(end.extend([b"k"]))) == ("g1", None, 1)


def test_a_call_is_for_one_tenant(cluster):
    cluster.node()
    replica = cluster.replica(1)
    own, other, nobody = (
        replica.run("offload", [b"k"], [0], if_absent=True, tenant=tenant).exact_keys[0]
        for tenant in ("acme", "other", None)
    )
    mixed = [[own, other], [own, nobody], [nobody, own], [own, b"k"]]
    for keys, tenant in [*((keys, None) for keys in mixed), ([other], "acme"), ([nobody], "acme")]:
        with pytest.raises(ValueError, match="one tenant"):
            replica.run("lookup", keys, tenant=tenant)
    assert replica.run("lookup", [own, b"k"], tenant="acme").exact_keys == (own, own)


def test_bad_terms_are_raised_at_the_call(cluster):
    cluster.node()
    replica = cluster.replica(1)
    bad = {
        ValueError: {
            "tenant": ["", "x" * 257, "\ud800"],
            "retain_s": [-1, float("nan"), float("inf")],
            "expire_s": [-1, 1e30],
            "copies": [0, 3],
        },
        TypeError: {"tenant": [b"acme", 7], "retain_s": ["5", True], "copies": [1.5]},
    }
    for error, options in bad.items():
        for name, value in [(each, value) for each in options for value in options[each]]:
            with pytest.raises(error):
                replica.run("offload", [b"k"], [0], if_absent=True, **{name: value})


@together_and_apart
def test_ranks_that_give_different_terms_store_nothing(cluster):
    cluster.node()
    first, second = cluster.replica(2).ranks
    for op_id, terms in enumerate([{"tenant": "acme"}, {"retain_s": 5}, {"expire_s": 5}]):
        calls = [
            first.offload(op_id, [b"k"], [0], if_absent=True, **terms),
            second.offload(op_id, [b"k"], [0], if_absent=True),
        ]
        assert not any(agreed(calls).ok)
        assert (Reason.PEER_MISMATCH,) in [call.result().reasons for call in calls]


def test_calls_on_asyncio_take_a_tenant(cluster):
    cluster.node()

    async def calls():
        async with AsyncExecutor(cluster.replica(1).ranks[0]) as kv:
            assert all((await kv.offload([b"k"], [0], if_absent=True, tenant="acme")).ok)
            await kv.offload((await kv.match([b"k"], tenant="acme")).keys, [0])
            for tenant in ("acme", None):
                found = [await call([b"k"], tenant=tenant) for call in (kv.lookup, kv.match)]
                found.append(await kv.reload([b"k"], [1], tenant=tenant))
                assert [each.ok[0] for each in found] == [bool(tenant)] * 3
            assert kv.identity == kv.executor.identity
            with pytest.raises(TypeError, match="copies is the integer 1 or 2, not '2'"):
                await kv.offload([b"k"], [0], if_absent=True, copies="2")

    asyncio.run(calls())
