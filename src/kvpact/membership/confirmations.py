"""How an operator learns that a revocation is in force on every node. No I/O and no clock."""

from kvpact.membership.errands import Errand, Question
from kvpact.membership.member import finding_of
from kvpact.membership.registry import Snapshot
from kvpact.membership.storemap import MapId, Volume
from kvpact.membership.timing import ELECTION_S
from kvpact.wire.links import Refusal
from kvpact.wire.store_messages import Answer, AskMap, Revoke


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


def confirm(volume: Volume, entry: bytes, outcomes: dict[Volume, MapId | str]) -> Errand[None]:
    """The outcome is the node's map, or else why it has not confirmed. Another node may have its
    address, so it is asked for its name, before and after."""
    outcomes[volume] = "it could not save the revocation"
    for request in (AskMap(b""), Revoke(1, entry), AskMap(b"")):
        answer = yield Question(volume.address, request, ELECTION_S)
        if isinstance(answer, Refusal):
            outcomes[volume] = answer.reason
            return
        if isinstance(request, Revoke):
            if not isinstance(answer, Answer) or answer.codes:
                return
        elif not ((record := finding_of(answer).record) and record.volume.name == volume.name):
            outcomes[volume] = "another node has its address"
            return
    outcomes[volume] = MapId.unpack(answer.map_id)
