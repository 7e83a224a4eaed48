"""Retention and expiry beside a quota, a rival, and a rank that gives other terms."""

import random

import pytest
from disk.tiers import Rig
from indexes import complete, hand_over, run_of, stamps_of
from retention.prompts import Prompt, replica_of
from retention.test_in_a_node import BLOCK_BYTES, rest

from kvpact import Reason
from kvpact.agreement.messages import Vote
from kvpact.agreement.tally import combine_details
from kvpact.node.index.index import Index
from kvpact.protocol import codes, details
from kvpact.protocol.revocations import quota
from kvpact.protocol.terms import Terms


def test_a_quota_takes_no_retained_block_from_a_drive():
    rig, rng, tenant = Rig(), random.Random(0), b"t" * 12
    rig.index.revoke([quota(tenant, 1, 20 * BLOCK_BYTES)])
    kept = rig.store(run_of(rng, 2), terms=Terms(tenant, retain_s=1000))
    for _ in range(12):
        rest(rig)
        rig.store(run_of(rng, 4), terms=Terms(tenant))
    rest(rig)
    assert rig.stats.disk_blocks <= 20 and all(rig.reload(list(kept), list(kept.values())))


def test_an_earlier_time_also_holds_for_a_rivals_write_that_awaits_its_verdict():
    index, blocks = Index(1 << 20), run_of(random.Random(0), 1)
    in_doubt = stamps_of(complete(index, blocks)[0], 1)
    hand_over(index, blocks, [7])
    assert [write.stamp for write in index.keeper.outlasting(blocks, 5)] == [7, *in_doubt]


def test_a_hit_is_not_retained_just_because_the_write_that_lost_to_it_was():
    stored, hit = codes.whole(codes.STORED), codes.whole(codes.HIT)
    loser = Vote((0, 1), b"", stored * 2, details=bytes([details.RETAINED] * 2))
    votes = [loser, Vote((0, 1), b"", hit + codes.whole(codes.STAGED), details=bytes(2))]
    assert combine_details(hit + stored, votes) == bytes([0, details.RETAINED])


@pytest.mark.parametrize("terms", [{"retain_s": 9}, {"tenant": "acme"}])
def test_ranks_that_give_different_terms_get_no_hit(cluster, terms):
    prompt = Prompt(replica := replica_of(cluster, machines=2))
    first, second = replica.ranks
    calls = first.match(100, prompt.hashes), second.match(100, prompt.hashes, **terms)
    assert {r for call in calls for r in call.result(20).reasons} == {Reason.PEER_MISMATCH}
