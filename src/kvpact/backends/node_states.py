"""What an executor asks each node of a fixed list that it dials: its clock and its retirements.

News of an address is dated by the clock of the node that gets it, so it does not matter for how
long a message is held up. Nor need clocks agree.

No record outside the nodes says which generations are retired. So the executor gathers them from
all the nodes that it reaches, and passes them on to any that has lost its own list.
"""

from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from kvpact.backends.native_client import NativeClient
from kvpact.identity import ID_BYTES, split_ids
from kvpact.timing import OVERDUE_S, SWEEP_S
from kvpact.wire.links import Network, ProtocolError
from kvpact.wire.store_messages import RETIRED_A_PAGE, Answer, AskState, Retired, State

MOST_READINGS = 3  # if all of them are slow, so is the link


class Reading(NamedTuple):
    """Of a node's clock. In doubt a time is taken for later, which drops more blocks."""

    asked_s: float
    node_s: float
    answered_s: float

    def for_node(self, own_s: float) -> float:
        return own_s - self.asked_s + self.node_s

    def from_node(self, node_s: float) -> float:
        return node_s - self.node_s + self.answered_s


class NodeStates:
    def __init__(self, network: Network) -> None:
        self.readings: dict[NativeClient, Reading] = {}  # the latest on each link
        self._network = network
        self._waiting: dict[NativeClient, list[Callable[[Reading], None]]] = {}
        self._retired: dict[bytes, None] = {}
        self._retired_sum = 0
        self._informed: dict[NativeClient, None] = {}  # their nodes have all of those

    def read(self, client: NativeClient, then: Callable[[Reading], None]) -> None:
        """Its link may still be opening. `then` is never called if it closes."""
        reading = self.readings.get(client)
        if reading and self._network.clock() - reading.asked_s < SWEEP_S:
            return then(reading)
        if client not in self._waiting:
            self._waiting[client] = []
            if client.greeting:
                self._ask(client)
        self._waiting[client].append(then)

    def opened(self, client: NativeClient) -> None:
        if client in self._waiting:
            self._ask(client)

    def closed(self, client: NativeClient) -> None:
        for table in (self.readings, self._waiting, self._informed):
            table.pop(client, None)

    def _ask(self, client: NativeClient, tries: int = 1) -> None:
        self._ask_page(client, 0, partial(self._read, client, self._network.clock(), tries))

    def _ask_page(self, client: NativeClient, skip: int, then: Callable[[State], None]) -> None:
        def answered(answer: Answer) -> None:
            if answer.state is None or len(answer.state.retired) % ID_BYTES:
                raise ProtocolError("an answer that does not match its request")
            then(answer.state)

        date, known = self._network.date(), self._retired_sum.to_bytes(ID_BYTES)
        clocks = client.clocks_to_tell()
        client.ask(lambda request_id: AskState(request_id, date, known, skip, clocks), answered)

    def _read(self, client: NativeClient, asked_s: float, tries: int, state: State) -> None:
        reading = Reading(asked_s, state.clock_s, self._network.clock())
        if reading.answered_s - asked_s > OVERDUE_S and tries < MOST_READINGS:
            return self._ask(client, tries + 1)
        self._gather(client, 0, state)
        self.readings[client] = reading
        for then in self._waiting.pop(client):
            if client in self.readings:  # or an earlier one has closed it
                then(reading)

    def _gather(self, client: NativeClient, skip: int, state: State) -> None:
        if new := [name for name in split_ids(state.retired) if name not in self._retired]:
            for name in new:
                self._retired[name] = None
                self._retired_sum ^= int.from_bytes(name)
            for other in self._informed:
                _tell_retired(other, new)
        differs = int.from_bytes(state.retired_sum) != self._retired_sum
        if differs and len(state.retired) == RETIRED_A_PAGE * ID_BYTES:
            skip += RETIRED_A_PAGE
            return self._ask_page(client, skip, partial(self._gather, client, skip))
        if differs and client not in self._informed:
            _tell_retired(client, self._retired)
        self._informed[client] = None


def _tell_retired(client: NativeClient, generations: Iterable[bytes]) -> None:
    packed, page_bytes = b"".join(generations), RETIRED_A_PAGE * ID_BYTES
    for at in range(0, len(packed), page_bytes):
        client.tell(Retired(packed[at : at + page_bytes]))
