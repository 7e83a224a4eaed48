"""Gives the nodes the verdicts that the last executor still owed them when it ended.

Without its verdict a complete write is found by no match. Like `service.py`, this has no loop,
clock or socket of its own.
"""

from msgspec import msgpack

from kvpact.backends.slices import Slots
from kvpact.executor.recovery import Recovery
from kvpact.executor.scheduler import Schedulers
from kvpact.executor.transfer.log_exchange import LogCopy
from kvpact.executor.transfer.transfers import Transfers
from kvpact.ipc.outcomes import Outcomes
from kvpact.ipc.records import Config
from kvpact.ipc.shared import NAME, Shared
from kvpact.ipc.table import Table
from kvpact.memory import Region
from kvpact.net.links import Network
from kvpact.timing import COURIER_S, TICK_S


class Courier:
    def __init__(
        self,
        network: Network,
        shared: Shared,
        spare: Region,
        log_copy: LogCopy | None = None,
    ) -> None:
        """`spare` stands in for the pool, since no slice moves."""
        config = msgpack.decode(shared.config.get() or b"", type=Config)
        self._loop = network.loop
        self._until_s = self._loop.now + COURIER_S
        self._transfers = Transfers(
            config.store,
            (config.rank,),
            len(config.ranks),
            network,
            [Slots(spare, [(0, 1, 1)])],
            on_done=_ignore,
            on_health=_ignore,
            on_told=_ignore,
            offloads=Table(shared.offloads),
            scheduler=shared.words[NAME],
            log_copy=log_copy,
            key_ids=config.keyring.ids if config.keyring else b"",  # Valkey may need them
        )
        Recovery(Outcomes(shared), self._transfers.verdicts, Schedulers({})).pass_on()
        self._transfers.verdicts.abstain()

    def turn(self) -> float | None:
        """Returns how long the caller may wait for input, or None once the courier has ended."""
        self._transfers.tick(verdicts_can_come=False)
        self._loop.flush()
        is_needed = self._transfers.verdicts.owed or self._transfers.verdicts.awaits_return
        return TICK_S if is_needed and self._loop.now < self._until_s else None


def _ignore(_: object) -> None:
    pass
