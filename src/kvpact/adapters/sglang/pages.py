"""Finds, reads and writes SGLang's pages through `match`. Every method waits for its verdicts.

SGLang names a stretch of a chain and the pages before it, its prefix. It never writes a prefix
again while it holds one, so if the store has lost the prefix, no match could reach what follows.
Such pages get plain keys instead, and are found by servers that hold the same prefix.

Ranks must make the same kvpact calls. So this class remembers only agreed successes, and puts
nothing that it remembers into a label. If one rank saw such a success as undecided, the ranks
differ in one later call, which fails.
"""

from collections.abc import Sequence
from typing import NamedTuple

from sglang.srt.mem_cache.hicache_storage import STORAGE_BATCH_SIZE

from kvpact import ChainEnd, Executor
from kvpact.adapters.deadlines import Deadlines
from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.sglang.weights import Version
from kvpact.sizes import MAX_KEYS

MAX_REQUESTS = 256  # whose pages have been found and not yet read


class Stretch(NamedTuple):
    """Some pages of one chain, by SGLang's hashes."""

    version: Version
    prefix: Sequence[str]
    pages: Sequence[str]


class _Placement(NamedTuple):
    keys: Sequence[bytes]  # one for each page
    hits: int
    end: ChainEnd | None  # None if the keys are plain, and then `hits` is not known


class StoredPages:
    """`count`, `read` and `write` are each called by one thread."""

    def __init__(self, executor: Executor, deadlines: Deadlines, page_tokens: int) -> None:
        self._deadlines = deadlines
        self._page_tokens = page_tokens
        self._executor = executor
        self._found: dict[tuple[Version, str], dict[str, bytes]] = {}  # by attempt, then by page
        # The last page of a write that SGLang may be about to continue, and its chain's end.
        self._unfinished: tuple[Version, str, ChainEnd] | None = None

    def count(self, stretch: Stretch, attempt: str) -> int:
        """How many of the leading pages are stored."""
        label = f"count {attempt}"
        deadline_s = self._deadlines.for_match(len(stretch.pages) * self._page_tokens)
        placement = self._place(stretch, label, deadline_s)
        if placement is None:
            return 0
        hits = placement.hits
        if placement.end is None:
            keys = placement.keys[:MAX_KEYS]
            lookup = self._executor.lookup(None, keys, label=label, deadline_s=deadline_s)
            hits = lookup.result().leading_hits
        if hits:
            found = dict(zip(stretch.pages[:hits], placement.keys, strict=False))
            self._found[stretch.version, attempt] = found
            for forgotten in list(self._found)[:-MAX_REQUESTS]:
                self._found.pop(forgotten, None)
        return hits

    def read(self, stretch: Stretch, slots: Sequence[int], attempt: str) -> list[bool]:
        label = f"read {attempt}"
        deadline_s = self._deadlines.for_reload(len(slots) * self._page_tokens)
        found = self._found.get((stretch.version, attempt), {})
        try:
            keys: Sequence[bytes] = [found[page] for page in stretch.pages]
        except KeyError:  # SGLang took the pages for stored without asking
            if (placement := self._place(stretch, label, deadline_s)) is None:
                return [False] * len(slots)
            keys = placement.keys
        reload = self._executor.reload(None, keys, slots, label=label, deadline_s=deadline_s)
        ok = list(reload.result().ok)
        if found and ok[-1] and stretch.pages[-1] == next(reversed(found)):
            self._found.pop((stretch.version, attempt), None)
        return ok

    def write(self, stretch: Stretch, slots: Sequence[int], attempt: str) -> list[bool]:
        """No request waits for a write, so it has no deadline."""
        label = f"write {attempt}"
        placement = self._continue_write(stretch) or self._place(stretch, label, None)
        if placement is None:
            return [False] * len(slots)
        keys, hits, end = placement
        if hits == len(slots):
            return [True] * hits
        generation = stretch.version.generation
        offload = self._executor.offload(
            None, keys[hits:], slots[hits:], if_absent=True, generation=generation, label=label
        )
        ok = [True] * hits + list(offload.result().ok)
        if all(ok) and end and len(slots) == STORAGE_BATCH_SIZE:
            self._unfinished = (stretch.version, stretch.pages[-1], end)
        return ok

    def _continue_write(self, stretch: Stretch) -> _Placement | None:
        """Pages that follow new ones are new too, so they need no match."""
        unfinished, self._unfinished = self._unfinished, None
        if unfinished is None or not stretch.prefix:
            return None
        version, last_page, end = unfinished
        if (version, last_page) != (stretch.version, stretch.prefix[-1]):
            return None
        keys, end = end.grow(_hashes(version, stretch.pages))
        return _Placement(keys, 0, end)

    def _place(self, stretch: Stretch, label: str, deadline_s: float | None) -> _Placement | None:
        """None if the match failed."""
        hashes = _hashes(stretch.version, [*stretch.prefix, *stretch.pages])
        label += stretch.pages[-1]  # the stretches of a long chain match the same first part
        keys: list[bytes] = []
        hits, end, skipped = 0, None, len(stretch.prefix)
        for start in range(0, len(hashes), MAX_KEYS):
            part = hashes[start : start + MAX_KEYS]
            match = self._executor.match(None, part, after=end, label=label, deadline_s=deadline_s)
            done = match.result()
            end = done.end
            if not end.placed:
                return None
            keys += done.keys
            hits += done.leading_hits if hits == start else 0
        if hits < skipped:
            return _Placement(hashes[skipped:], 0, None)
        return _Placement(keys[skipped:], hits - skipped, end)


def _hashes(version: Version, pages: Sequence[str]) -> list[bytes]:
    return keys_under(version.fingerprint, map(bytes.fromhex, pages))
