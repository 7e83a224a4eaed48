"""How an operator learns that a revocation is in force on every node. No I/O and no clock."""

from typing import NamedTuple

from kvpact.cluster.errands import Errand, Question
from kvpact.cluster.map.registry import Snapshot
from kvpact.cluster.map.storemap import MapId, Volume
from kvpact.cluster.node.member import finding_of
from kvpact.cluster.timing import CALL_TIMEOUT_S, ELECTION_S
from kvpact.net.links import Refusal
from kvpact.protocol.messages import Answer, AskMap, Revoke


def who_must_confirm(snapshot: Snapshot) -> list[Volume]:
    """Every node that may hold a block, each at its latest address."""
    listed = (*snapshot.map.members, *snapshot.map.absent) if snapshot.map else ()
    volumes = {volume.name: volume for volume in listed}
    for name, record in snapshot.records.items():
        earlier = record.formerly or record.volume.address
        if name not in volumes and earlier not in snapshot.records:
            volumes.pop(earlier, None)  # which it is about to succeed
        volumes[name] = record.volume
    return list(volumes.values())


class Unconfirmed(NamedTuple):
    why: str
    may_pass: bool = False  # in a moment, so it is worth asking again


Outcomes = dict[Volume, Unconfirmed | None]


def confirm(volume: Volume, entry: bytes, snapshot: Snapshot, outcomes: Outcomes) -> Errand[None]:
    """The node is asked who it is, before and after, since its link may be made anew."""
    why = yield from _recognize(volume, snapshot)
    if why is None:
        answer = yield Question(volume.address, Revoke(1, entry), ELECTION_S)
        if isinstance(answer, Refusal):
            why = Unconfirmed(answer.reason)
        elif not isinstance(answer, Answer) or answer.codes:
            why = Unconfirmed("it could not save the revocation; see its log")
    outcomes[volume] = why or (yield from _recognize(volume, snapshot))


def ask_who(address: str, answers: dict[str, object]) -> Errand[None]:
    answers[address] = yield Question(address, AskMap(b""), CALL_TIMEOUT_S, awaits_name=True)


def is_from(volume: Volume, answer: object) -> bool:
    record = finding_of(answer).record
    return record is not None and record.volume.name == volume.name


def _recognize(volume: Volume, snapshot: Snapshot) -> Errand[Unconfirmed | None]:
    news = yield Question(volume.address, AskMap(b""), ELECTION_S, awaits_name=True)
    if isinstance(news, Refusal):
        return Unconfirmed(news.reason)
    if not is_from(volume, news):
        return Unconfirmed("another node has its address")
    if news.in_touch and volume.name not in snapshot.running:  # so this etcd may be a drill's copy
        return Unconfirmed("it follows another etcd", may_pass=True)
    if MapId.unpack(news.map_id).follows(snapshot.map.id if snapshot.map else MapId()):
        return Unconfirmed("it has a later map, which may have other nodes", may_pass=True)
    return None
