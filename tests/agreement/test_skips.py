"""A rank that skips an id while an older call of its own is still at work."""

from random import Random

from agreement.test_agreement import new_memory

from kvpact.agreement.member import Member
from kvpact.agreement.messages import Decided, Vote
from kvpact.ipc.table import Table
from kvpact.protocol import codes
from kvpact.timing import PEER_TIMEOUT_S, TICK_S

LONG, SKIPPED, LATER = (0, 1), (0, 2), (0, 3)


def test_a_skip_is_found_although_an_older_call_has_yet_to_vote():
    members = [
        Member([rank], 2, PEER_TIMEOUT_S, Random(rank), Table(new_memory())) for rank in range(2)
    ]
    now = 0.0

    def run(seconds):
        nonlocal now
        for _ in range(round(seconds / TICK_S)):
            now += TICK_S
            for member in members:
                member.tick(now)
                member.flush(now)
                outbox, member.outbox = member.outbox, []
                for _, message in outbox:
                    members[1 - member.rank].receive(member.rank, message, now)

    for member in members:
        member.link_up({1 - member.rank: b"seat"}, members[1 - member.rank].incarnation, now)
    run(1)
    for member, calls in zip(members, ([LONG, SKIPPED, LATER], [LONG, LATER]), strict=True):
        for call in calls:
            member.open(call[1], call, now)
    members[0].vote(SKIPPED[1], Vote(SKIPPED, b"", codes.whole(codes.STORED)))
    members[0].vote(LATER[1], Vote(LATER, b"", codes.whole(codes.STORED)))
    run(PEER_TIMEOUT_S)
    decided = {e.handle: e.codes for e in members[0].events if isinstance(e, Decided)}
    assert decided == {SKIPPED[1]: codes.whole(codes.PEER_SKIPPED)}
