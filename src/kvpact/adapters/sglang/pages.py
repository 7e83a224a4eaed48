"""Finds, reads and writes SGLang's pages through `match`, and waits for the verdicts.

SGLang names a stretch of a chain and the pages before it, its prefix. It may write a stretch before
its prefix, and never writes a prefix again while it holds one. No match could reach such pages, so
they get plain keys instead. A search therefore goes on under plain keys from where its match ends.

Ranks must make the same kvpact calls. So this class remembers only agreed successes, and puts
nothing that it remembers into a label. If one rank saw such a success as undecided, the ranks
differ in one later call, which fails.
"""

import logging
import time
from bisect import bisect_left
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, NamedTuple

from kvpact import Completion, Executor, MissCause, Reason, Submission
from kvpact.adapters.deadlines import Deadlines
from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.prospects import TOO_SLOW, Prospects
from kvpact.adapters.sglang.counts import count_miss
from kvpact.adapters.sglang.outlasting import Outlasting
from kvpact.adapters.sglang.waits import Waits, left_s
from kvpact.adapters.sglang.weights import Version
from kvpact.adapters.terms import OUT_OF_REACH, EngineTerms, UnkeptTerms, present
from kvpact.keys.forms import inexact, is_placed
from kvpact.sizes import MAX_KEYS

MAX_REQUESTS = 256  # whose pages have been found and not yet read


class Stretch(NamedTuple):
    """Some pages of one chain, by SGLang's hashes."""

    version: Version
    prefix: Sequence[str]
    pages: Sequence[str]
    terms: EngineTerms


class _Placement(NamedTuple):
    keys: Sequence[bytes]  # one for each page; plain ones if the store lacks the prefix
    hits: int  # leading pages that the match found
    miss_cause: MissCause | None


class StoredPages:
    """`count`, `read` and `write` are each called by one thread."""

    def __init__(
        self,
        executor: Executor,
        waits: Waits,
        deadlines: Deadlines,
        page_tokens: int,
        current: Callable[[], Version | None],
        outlasting: Outlasting,
    ) -> None:
        self._outlasting = outlasting
        self._current = current
        self._deadlines = deadlines
        self._prospects = Prospects(deadlines)
        self._page_tokens = page_tokens
        self._executor = executor
        self._waits = waits
        self._unkept_terms = UnkeptTerms(logging.getLogger(__name__))
        self._slow_until = 0.0  # when the last slow query ended
        self._found: dict[tuple[Version, str], dict[str, bytes]] = {}  # by attempt, then by page

    def count(self, stretch: Stretch, attempt: str, queued_at: float) -> int:
        """How many of the leading pages are stored, and worth reading. Ranks may differ in the
        latter, and SGLang goes by the lowest count."""
        deadline_s = self._deadlines.for_match(len(stretch.pages) * self._page_tokens)
        # Time in line behind a slow query counts. A burst on a quick store should not miss for it.
        began_at = time.monotonic()
        since = queued_at if queued_at < self._slow_until else began_at
        keys, cause = self._find(stretch, f"count {attempt}", since + deadline_s)
        if stretch.terms.expire_s is not None:
            self._check_ends(stretch, keys, f"ends {attempt}", since + deadline_s)
            if cause not in OUT_OF_REACH:
                self._outlasting.forget(stretch.pages[len(keys) :])
        unit, now = self._page_tokens, time.monotonic()
        if now >= min(since + deadline_s, began_at + self._deadlines.for_match(0)):
            self._slow_until = now
        worth = self._prospects.worth_reloading(len(keys) * unit, unit, now) // unit
        if self._executor.rank == 0 and (why := TOO_SLOW if worth < len(keys) else cause):
            count_miss(why)
        if keys := keys[:worth]:
            self._found[stretch.version, attempt] = dict(zip(stretch.pages, keys, strict=False))
            for forgotten in list(self._found)[:-MAX_REQUESTS]:
                self._found.pop(forgotten, None)
        return len(keys)

    def read(self, stretch: Stretch, slots: Sequence[int], attempt: str) -> list[bool]:
        label = f"read {attempt}"
        due_at = time.monotonic() + self._deadlines.for_reload(len(slots) * self._page_tokens)
        found = self._found.get((stretch.version, attempt), {})
        try:
            keys = [found[page] for page in stretch.pages]
        except KeyError:  # SGLang took the pages for stored without asking
            keys, _ = self._find(stretch, label, due_at)
        began_at, is_late = time.monotonic(), False
        self._prospects.note_start(len(slots) * self._page_tokens, began_at)
        ok: list[bool] = []
        reloads: list[Completion] = []
        for part in _by_kind(keys):
            if part and all(ok):
                into = slots[len(ok) : len(ok) + len(part)]
                read = self._executor.reload(
                    None, part, into, label=label, deadline_s=left_s(due_at)
                )
                ok += (done := self._waits.for_read(read, due_at)).ok
                reloads.append(done)
                is_late = not {Reason.DEADLINE, Reason.OVERLOADED}.isdisjoint(done.reasons)
        now = time.monotonic()
        self._prospects.note_end(sum(ok) * self._page_tokens, now - began_at, is_late, now)
        for done in reloads if stretch.terms.copies > 1 else ():
            self._make_copies(stretch, done, label, began_at, due_at)
        ok += [False] * (len(slots) - len(ok))
        if found and ok[-1] and stretch.pages[-1] == next(reversed(found)):
            self._found.pop((stretch.version, attempt), None)
        return ok

    def write(
        self, stretch: Stretch, slots: Sequence[int], attempt: str, arrived_at: float
    ) -> list[bool]:
        """Of a request that came at `arrived_at`. None waits for it, so it has no deadline."""
        label = f"write {attempt}"
        if (placement := self._place(stretch, label, None)) is None:
            return [False] * len(slots)
        keys, hits, _ = placement
        # The offload tells whether the hits outlast the expiry, and gives them their second copies.
        first = hits if stretch.terms.expire_s is None and stretch.terms.copies == 1 else 0
        if first == len(slots):
            return [True] * hits
        options = _for_offload(stretch, arrived_at)
        offload = self._executor.offload(
            None, keys[first:], slots[first:], if_absent=True, label=label, **options
        )
        self._unkept_terms.note(done := self._await_write(offload, stretch))
        if stretch.terms.expire_s is not None:
            self._outlasting.note(stretch.pages[first:], done)
        return [True] * hits + present(done)[hits - first :]

    def _check_ends(
        self, stretch: Stretch, found: Sequence[bytes], label: str, due_at: float
    ) -> None:
        """Learn which of the pages that were found outlast the expiry. This changes none."""
        start, terms = 0, stretch.terms
        look_up = partial(self._executor.lookup, None, tenant=terms.tenant, expire_s=terms.expire_s)
        for of_one_kind in _by_kind(found):
            for at in range(0, len(of_one_kind), MAX_KEYS):
                keys = list(map(inexact, of_one_kind[at : at + MAX_KEYS]))
                lookup = look_up(keys, label=label, deadline_s=left_s(due_at))
                if done := self._waits.for_query(lookup, due_at):
                    self._outlasting.note(stretch.pages[start : start + len(keys)], done)
                start += len(keys)

    def _make_copies(
        self, stretch: Stretch, read: Completion, label: str, began_at: float, due_at: float
    ) -> None:
        """SGLang never backs up a page that it has reloaded, and may reuse its slot after the read.
        So this has only what is left of the read's time. The next read tries again."""
        if hits := read.leading_hits:
            options = _for_offload(stretch, began_at)
            options |= {"if_absent": True, "deadline_s": left_s(due_at), "label": f"copy {label}"}
            offload = self._executor.offload(None, read.keys[:hits], read.slots[:hits], **options)
            self._waits.for_read(offload, due_at)

    def _await_write(self, call: Submission, stretch: Stretch) -> Completion:
        return self._waits.for_write(call, lambda: self._current() == stretch.version)

    def _find(
        self, stretch: Stretch, label: str, due_at: float
    ) -> tuple[list[bytes], MissCause | None]:
        """The exact keys of the leading pages that are stored, and why there are no more."""
        if (placement := self._place(stretch, label, due_at)) is None:
            return [], MissCause.NOT_READ
        keys, cause = list(placement.keys[: placement.hits]), placement.miss_cause
        count = 1  # at first, since plain keys are rare and lie on all nodes
        while part := _hashes(stretch.version, stretch.pages[len(keys) : len(keys) + count]):
            lookup = self._executor.lookup(
                None, part, tenant=stretch.terms.tenant, label=label, deadline_s=left_s(due_at)
            )
            done = self._waits.for_query(lookup, due_at)
            hits = done.leading_hits if done else 0
            keys += filter(None, done.exact_keys[:hits] if done else ())
            count = MAX_KEYS if hits == len(part) else 0
            cause = done.miss_cause if done and hits else cause
        return keys, cause

    def _place(self, stretch: Stretch, label: str, due_at: float | None) -> _Placement | None:
        """None if the match failed."""
        hashes = _hashes(stretch.version, [*stretch.prefix, *stretch.pages])
        label += stretch.pages[-1]  # the stretches of a long chain match the same first part
        keys: list[bytes] = []
        hits, end, skipped = 0, None, len(stretch.prefix)
        terms, cause = stretch.terms, None
        submit = partial(self._executor.match, tenant=terms.tenant, retain_s=terms.retain_s)
        for start in range(0, len(hashes), MAX_KEYS):
            part, deadline_s = hashes[start : start + MAX_KEYS], left_s(due_at)
            match = submit(None, part, after=end, label=label, deadline_s=deadline_s)
            done = (
                self._await_write(match, stretch)
                if due_at is None
                else self._waits.for_query(match, due_at)
            )
            if done is None or not (end := done.end).placed:
                return None
            keys += done.keys
            cause = cause or done.miss_cause
            hits += done.leading_hits if hits == start else 0
        if hits < skipped:
            return _Placement(hashes[skipped:], 0, cause)
        return _Placement(keys[skipped:], hits - skipped, cause)


def _for_offload(stretch: Stretch, since: float) -> dict[str, Any]:
    """An erasure after `since` covers the pages."""
    own = {"generation": stretch.version.generation, "age_s": time.monotonic() - since}
    return own | stretch.terms.as_arguments()


def _by_kind(keys: Sequence[bytes]) -> tuple[Sequence[bytes], Sequence[bytes]]:
    """The placed keys, which come first, and the plain ones. The two cannot share a call."""
    placed = bisect_left(keys, True, key=lambda key: not is_placed(key))
    return keys[:placed], keys[placed:]


def _hashes(version: Version, pages: Sequence[str]) -> list[bytes]:
    return keys_under(version.fingerprint, map(bytes.fromhex, pages))
