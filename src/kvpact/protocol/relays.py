"""What one node keeps on behalf of others. Only from NAMES_LEVEL on."""

from typing import Annotated

from msgspec import Meta

from kvpact.keys.identity import ID_BYTES
from kvpact.protocol.messages import Id, Tagged
from kvpact.sizes import MAX_KEYS

MAX_FORKS = 1024  # of each sort, in one message

Head = Annotated[bytes, Meta(min_length=2 * ID_BYTES, max_length=2 * ID_BYTES)]
"""The id of a run's first block, and then that of a fork point by which walks come to it.
Or two ids of one block, at two homes that both have its lane."""


class Forks(Tagged, tag=110):
    id: int  # answered, unless 0
    heads: Annotated[list[Head], Meta(max_length=MAX_FORKS)]  # that belong on this node
    marks: Annotated[list[Id], Meta(max_length=MAX_FORKS)]  # as in `Mark`


class Entrust(Tagged, tag=111):
    """From an executor: give this `Settle` to the node at that address, once it can be reached."""

    id: int
    tag: Id
    codes: Annotated[bytes, Meta(min_length=1, max_length=MAX_KEYS)]
    addresses: list[str]
