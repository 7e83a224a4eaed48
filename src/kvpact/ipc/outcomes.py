"""The one place where a verdict is written for all of an executor's ranks.

An operation is entered before its yes vote leaves the executor, and its verdict before any node or
rank hears of it. It is removed once every rank's ring has its result. So after an executor's death:

| The table has | The call                                                      |
|---------------|---------------------------------------------------------------|
| a verdict     | has that verdict, on every rank                               |
| a vote        | is in doubt until the epoch is sealed                         |
| nothing       | has its result in the rank's ring already, or else has failed |

A predecessor's entries stay until the next epoch, since one of its ranks may be away until then.
"""

from collections.abc import Sequence

from msgspec import Struct, msgpack

from kvpact.ipc.channel import EPOCH, Channel
from kvpact.ipc.records import Config, Done, Recovered, Result
from kvpact.ipc.shared import Shared
from kvpact.ipc.table import Table
from kvpact.keys.chains import Plan
from kvpact.keys.identity import ID_BYTES
from kvpact.protocol import codes

ALL_CALLS = (1 << 63) - 1  # above every handle
_EPOCH = b"\x7f" * ID_BYTES  # every other key is an operation's handle


class Outcome(Struct, array_like=True, gc=False):
    operation: tuple[int, int]
    handles: Sequence[int]  # of each rank's call, or 0 if it has its result. A copy has none
    codes: bytes = b""  # the verdict, if it is known. This and the rest are as in `Done`
    plan: Plan | None = None
    stamps: bytes = b""
    details: bytes = b""


class Epoch(Struct, array_like=True):
    """The one that all entries belong to, and the executor's ranks in it."""

    id: int = 0
    ranks: tuple[int, ...] = ()
    schedulers: tuple[int, ...] = ()  # each one's `Config.scheduler`


_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Outcome).decode


class Outcomes:
    def __init__(self, shared: Shared) -> None:
        self._table = Table(shared.outcomes)
        entries = dict(self._table.entries)
        epoch = entries.pop(_EPOCH, None)
        self.epoch = msgpack.decode(epoch, type=Epoch) if epoch else Epoch()
        self.inherited = {int.from_bytes(k, signed=True): _decode(v) for k, v in entries.items()}

    @property
    def has_room(self) -> bool:
        return self._table.has_room(b"")

    def put(self, handle: int, outcome: Outcome) -> None:
        self._table.put(handle.to_bytes(ID_BYTES, signed=True), _encode(outcome))

    def remove(self, handle: int) -> None:
        self._table.put(handle.to_bytes(ID_BYTES, signed=True), b"")

    def begin(self, epoch: Epoch) -> None:
        """The last epoch goes first, so that what is missing of it is never taken for failed."""
        self._table.remove(_EPOCH)
        while self.inherited:
            self.remove(self.inherited.popitem()[0])
        self.epoch = epoch
        self._table.put(_EPOCH, _encode(epoch))

    def results(self, channel: Channel, rank: int, taken: int, final: bool) -> list[Result]:
        """For the calls up to `taken`, whose executor is dead. Unless that is `final`, it has no
        `Recovered` while some are in doubt."""
        if not channel.words[EPOCH]:
            return [Recovered(taken, codes.EXECUTOR_DOWN)]
        if channel.words[EPOCH] != self.epoch.id:
            return [Recovered(taken, codes.UNDECIDED)]
        index, undecided = self.epoch.ranks.index(rank), codes.whole(codes.UNDECIDED)
        calls = [call for call in self.inherited.values() if call.handles and call.handles[index]]
        results: list[Result] = [
            Done(call.handles[index], call.codes or undecided, call.plan, call.stamps, call.details)
            for call in calls
            if call.codes or final
        ]
        if len(results) == len(calls):
            results.append(Recovered(taken, codes.EXECUTOR_DOWN))
        return results


def last_results(shared: Shared, channel: Channel) -> list[Result]:
    """For a rank that no executor serves, or ever will. They come after all that its ring has.
    An executor may be serving the other ranks meanwhile."""
    rank = msgpack.decode(channel.config.get() or b"", type=Config).rank
    return Outcomes(shared).results(channel, rank, ALL_CALLS, final=True)
