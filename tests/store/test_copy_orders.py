"""What a copy keeps of its write, and when a node confirms none."""

from array import array
from functools import partial
from random import Random

import pytest
from indexes import hand_over, held, revoke, run_of, store
from store import sides
from store.sides import CAPACITY_BYTES, STORE, FarEnd
from store.test_copier import TENANT, keepings
from store.test_shelf import pair

from kvpact import Reason
from kvpact.protocol import codes
from kvpact.protocol.copies import Copy, Load
from kvpact.protocol.keeping import Keeping, with_lead
from kvpact.protocol.messages import NodeGreeting
from kvpact.protocol.revocations import erasure
from kvpact.protocol.terms import Terms


def order(side, other, blocks, stamps, **how):
    """Returns the answers."""
    copy = Copy(1, b"".join(blocks), array("Q", stamps).tobytes(), "b:1", **how)
    side.copying.answer(executor := FarEnd(side), STORE, copy)
    for _ in range(10):
        side.step(other)
        side.ends.outbound.urgent.advance(side.loop.now)
        other.ends.inbound.urgent.advance(other.loop.now)
    return executor.replies


def test_a_hot_copy_expires_with_its_original_and_is_not_retained():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    stamps = store(giver.index, blocks, terms=Terms(retain_s=50, expire_s=90), date_s=700)
    order(giver, taker, blocks, stamps, place=0)
    assert (
        keepings(taker, [bytes(4) + block[4:] for block in blocks], stamps)
        == [Keeping(with_lead(90), date_s=700 + with_lead(90))] * 2
    )


def test_what_a_tenant_has_stored_since_its_erasure_is_handed_over():
    (giver, taker), blocks = pair(), run_of(Random(0), 2)
    for side in (giver, taker):
        revoke(side.index, erasure(TENANT, 5))
    store(giver.index, blocks, terms=Terms(TENANT))
    giver.give(taker)
    assert all(held(taker.index, blocks))


def test_a_retained_block_stays_with_the_giver_while_the_takers_copy_cannot_be_retained():
    (giver, taker), rng, size = pair(), Random(0), CAPACITY_BYTES // 8
    stamps = store(giver.index, blocks := run_of(rng, 1), size, terms=Terms(retain_s=500))
    hand_over(taker.index, blocks, stamps, size=size)
    promised = array("Q", store(taker.index, others := run_of(rng, 6), size))
    taker.index.keeper.amend(others, promised, Keeping(retained_s=100), is_promised=True)
    giver.give(taker)
    assert all(held(giver.index, blocks))
    giver.date = taker.date = 100
    giver.give(taker)
    assert giver.giver.is_idle and keepings(taker, blocks, stamps) == [Keeping(retained_s=500)]


@pytest.mark.parametrize("second", ["in another rack", "in the same rack", "the node itself"])
def test_a_node_checks_for_itself_that_the_second_is_apart(second, monkeypatch):
    """The executor may be wrong about racks, and about who is at an address."""
    (owner, other), blocks = pair(), run_of(Random(0), 1)
    owner.follow(sides.giving_all_to("a", after=5))
    racks = {"in another rack": "ab", "in the same rack": "aa", "the node itself": ("", "")}[second]
    monkeypatch.setattr(owner.copying, "_rack", lambda: racks[0])
    monkeypatch.setattr(sides, "NodeGreeting", partial(NodeGreeting, rack=racks[1]))
    other = owner if second == "the node itself" else other
    answers = order(owner, other, blocks, owner.store(blocks, 100), pair=3)
    code = codes.HIT if second == "in another rack" else codes.UNSUPPORTED
    assert [answer.codes for answer in answers] == [codes.whole(code)]


def test_a_parcel_whose_last_frame_has_a_wrong_tag_is_not_taken(monkeypatch):
    (giver, taker), blocks, read = pair(), run_of(Random(0), 1), FarEnd.read

    def read_changed(end, request, sent):
        if not isinstance(request, Load):
            return read(end, request, sent)
        taker.copying.receiver.load(end, request, sent.sums, sent.slice_bytes).arrived(False)

    monkeypatch.setattr(FarEnd, "read", read_changed)
    giver.store(blocks, 100)
    giver.give(taker)
    assert giver.index.stats.copied_out_bytes
    assert all(held(giver.index, blocks)) and not any(held(taker.index, blocks))


def test_an_offload_fails_if_the_second_does_not_take_its_copy(cluster):
    cluster.node("8MiB"), cluster.node("64KiB")
    replica, keys = cluster.replica(1, 1, 128 << 10), [b"%d" % n for n in range(40)]
    done = replica.run("offload", keys, [0] * 40, if_absent=True, copies=2)
    assert not any(done.ok) and Reason.NO_SECOND_COPY in done.reasons
