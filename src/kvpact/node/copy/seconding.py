"""A block with two copies is retained only if both its nodes have room. Pure: the clock is given.

Otherwise the loss of a rack could leave a copy that load evicts. So the node that is asked for a
retention first asks the other, which goes by the tenant's own room there. A new write asks with its
copy: see `service.py`. Only what has been promised in this way may later exceed that room, as in a
drain. A node that does not answer in time allows only renewals, which need no more room.
"""

from collections import Counter
from collections.abc import Callable, Sequence

from kvpact.node.copy.chores import Chore
from kvpact.node.copy.copier import Copier
from kvpact.node.copy.outcomes import UNRETAINED
from kvpact.node.copy.pairs import Pairs
from kvpact.node.copy.sender import Sender
from kvpact.node.copy.shelf import Write
from kvpact.protocol.copies import Check
from kvpact.protocol.messages import Answer


class Seconding:
    def __init__(
        self,
        copier: Copier,
        pairs: Pairs | None,
        writes: Sequence[Write],
        until_s: float,
        wake: Callable[[], None],
    ) -> None:
        self._objections = Counter[Write]()
        self.awaited = 0  # nodes
        self._shelf, self._until_s, self._wake = copier.shelf, until_s, wake
        if pairs and (paired := self._shelf.published_pairs(writes)):
            self._objections.update(self._shelf.unretainable(list(paired)))
            wanted = {write: terms.pair for write, terms in paired.items() if self.allows(write)}
            for link, own in pairs.other_keepers(wanted):
                new = [write for write in own if paired[write].retained_s <= self._shelf.clock_s]
                self._objections.update(new)
                if link:
                    self.awaited += 1
                    copier.chores.start(self._ask(link, own, new))

    def allows(self, write: Write) -> bool:
        return not self._objections[write]

    def _ask(self, link: Sender, writes: list[Write], new: list[Write]) -> Chore[None]:
        yield link.opened
        numbers, described = self._shelf.describe(writes, self._until_s)
        answer = (yield link.ask(Check(0, b"", described))) if link.opened.result else None
        if isinstance(answer, Answer):
            outcomes = zip(numbers, answer.codes, strict=False)
            self._objections.subtract(new)
            self._objections.update([writes[at] for at, code in outcomes if code == UNRETAINED])
        self.awaited -= 1
        self._wake()
        yield 0.0  # so that the next turn follows at once
