"""How a node that may have been put back to a backup learns that its log lacks no ban.

A ban succeeds only once every node has saved it. So a node's log is *whole* from its start on: it
has each ban that has succeeded since. A node that has been given another's log is whole since as
long ago as that one. One that has been given the logs of all is whole since ALWAYS, as far as
anyone can know.

A node's old blocks are safe once it is whole since it first had files, since no backup is older.
A node that is given such blocks before then counts as being as old as their giver.
"""

from typing import Annotated, Final

from msgspec import Meta

from kvpact.protocol.messages import Tagged

ALWAYS: Final = 0.0


class Vouch(Tagged, tag=120):
    """The link has brought all of a log that is whole since that Unix time. It was read after the
    link had opened."""

    id: int
    since_s: Annotated[float, Meta(ge=0, le=1e12)]


class Doubt(Tagged, tag=125):
    """From a node, before it sends blocks that it withholds: they are safe only by a log that is
    whole since that Unix time. Not answered."""

    id: int
    born_s: Annotated[float, Meta(ge=0, le=1e12)]
