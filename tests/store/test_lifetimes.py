"""All places that hold a write agree on when it has ended, since one function says so."""

import re
from array import array
from pathlib import Path
from random import Random

import pytest
from disk.test_moves import fill
from disk.tiers import SIZE, Rig
from indexes import complete, run_of, stamps_of

import kvpact.node
from kvpact.protocol.expiries import Outlasting, expiries
from kvpact.protocol.horizons import horizon
from kvpact.protocol.revocations import erasure, retirement, withdrawal
from kvpact.protocol.terms import Terms
from kvpact.timing import EXPIRY_S

TENANT, END_S = b"t" * 12, 1000
TERMS = Terms(TENANT, expire_s=END_S)


def in_doubt(rig, block):
    return stamps_of(complete(rig.index, [block], SIZE, terms=TERMS)[0], 1)[0]


def orphaned(rig, block):
    stamp = in_doubt(rig, block)
    rig.index.expire(EXPIRY_S)
    return stamp


def published(rig, block):
    return rig.store([block], terms=TERMS)[block]


def superseded(rig, block):
    tag, outcome = complete(rig.index, [block], SIZE, terms=TERMS)
    rig.index.expire(EXPIRY_S)
    rig.index.clock_s = rig.now = 1
    rig.index.settle(*complete(rig.index, [block], SIZE, now=EXPIRY_S, generation=b"n" * 16))
    rig.index.settle(tag, outcome)
    return stamps_of(tag, 1)[0]


def on_a_drive(rig, block):
    stamp = published(rig, block)
    fill(rig, Random(0), 64)
    assert rig.in_memory([block]) == [False]
    return stamp


ENDS = {
    "expiry": lambda rig, stamp: rig.settle(END_S),
    "earlier expiry": lambda rig, stamp: rig.index.revoke(expiries([Outlasting(stamp)], 0.0)),
    "horizon": lambda rig, stamp: rig.index.revoke([horizon(2 * END_S)]),
    "erasure": lambda rig, stamp: rig.index.revoke([erasure(TENANT, 1)]),
    "retirement": lambda rig, stamp: rig.index.revoke([retirement(b"g" * 16)]),
    "withdrawal": lambda rig, stamp: rig.index.revoke([withdrawal(stamp, 1)]),
}


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("hold", [in_doubt, orphaned, published, superseded, on_a_drive])
def test_none_serves_or_gives_a_write_that_has_ended(hold, end):
    rig, (block,) = Rig(), run_of(Random(1), 1)
    stamp = hold(rig, block)
    assert rig.has([block], [stamp]) == [True]
    ENDS[end](rig, stamp)
    rig.turn()
    assert rig.has([block], [stamp]) == [False] and not list(rig.index.orphaned())
    assert not rig.tier.listed([block], array("Q", [stamp]))


def test_no_other_part_of_a_node_asks_the_log_whether_a_write_is_revoked():
    """Another list's bans only hide a write from some requests."""
    files = Path(kvpact.node.__file__).parent.rglob("*.py")
    asks = re.compile(r"\.(erases|is_withdrawn|withdraws_any)\b")
    assert {file.name for file in files if asks.search(file.read_text())} == {
        "lifetimes.py",
        "foreign_bans.py",
    }
