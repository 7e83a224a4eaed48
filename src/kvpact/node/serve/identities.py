"""Which identities use a node, so that an operator can see who shares blocks with whom."""

from collections import Counter, OrderedDict
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from math import inf

from msgspec import DecodeError, json

from kvpact.node.index.listing import Holding
from kvpact.protocol.messages import Identify
from kvpact.protocol.queries import MAX_LISTED_IDENTITIES, AskIdentities, HeldIdentity, Identities
from kvpact.protocol.revocations import MODEL_RETIREMENT, Log, identity_retirement, model_retirement

MAX_REMEMBERED = 1024

Key = tuple[bytes, bytes]  # a generation and an identity


@dataclass(slots=True, eq=False)
class Use:
    """Shared by the links that name one identity."""

    key: Key
    description: str
    layout_parts: bytes = b""
    used_s: float | None = None

    def retirements(self, entries: Log | set[bytes]) -> list[bytes]:
        """The entry that retires the identity, if these retire its model."""
        generation, identity = self.key
        is_retired = model_retirement(generation, self.description) in entries
        return [identity_retirement(identity)] if is_retired else []


class Uses:
    def __init__(self) -> None:
        self._uses: OrderedDict[Key, Use] = OrderedDict()  # the last to be named comes last
        # By identity, the entry that would retire its model. These outlast the process.
        self._models: dict[bytes, bytes] = {}
        self._save: Callable[[bytes], object] = lambda _: None
        self._is_saved = True

    def keep(self, saved: bytes, save: Callable[[bytes], object]) -> None:
        with suppress(DecodeError, ValueError):
            self._models = json.decode(saved, type=dict[bytes, bytes])
        self._save = save

    def save(self) -> None:
        if not self._is_saved:
            self._is_saved = True
            self._save(json.encode(self._models))

    def named(self, request: Identify) -> Use:
        key = (request.generation, request.identity)
        use = self._uses.setdefault(key, Use(key, request.description))
        use.layout_parts = use.layout_parts or request.layout_parts
        self._uses.move_to_end(key)
        if len(self._uses) > MAX_REMEMBERED:
            self._uses.popitem(last=False)
        self._is_saved &= self._models.pop(request.identity, None) is not None
        self._models[request.identity] = model_retirement(request.generation, use.description)
        if len(self._models) > MAX_REMEMBERED:
            del self._models[next(iter(self._models))]
        return use

    def retirements(self, entries: list[bytes]) -> list[bytes]:
        """As `Use.retirements`, for all."""
        if not (models := {entry for entry in entries if entry[0] == MODEL_RETIREMENT}):
            return []
        return [
            identity_retirement(each) for each, model in self._models.items() if model in models
        ]

    def report(
        self,
        request: AskIdentities,
        holdings: Mapping[Key, Holding],
        of_links: Iterable[Use],
        clock_s: float,
    ) -> Identities:
        uses, links = dict(self._uses), Counter[Key]()
        for use in of_links:
            uses.setdefault(use.key, use)
            links[use.key] += 1
        keys = list(dict.fromkeys([*uses, *holdings]))
        if request.compared:  # an identity covers its generation, so each has one key
            keys = [key for key in keys if key[1] in request.compared][: len(request.compared)]
        rows = []
        for key in keys:
            if request.generation in (None, key[0]):
                use, held = uses.get(key) or Use(key, ""), holdings.get(key) or Holding()
                idle_s = None if use.used_s is None else clock_s - use.used_s
                counts = (held.blocks, held.stored_bytes, links[key])
                parts = use.layout_parts if request.compared else b""
                rows.append(HeldIdentity(key[1], key[0], use.description, *counts, idle_s, parts))
        rows.sort(key=lambda row: inf if row.idle_s is None else row.idle_s)
        return Identities(request.id, rows[request.skip :][:MAX_LISTED_IDENTITIES], len(rows))
