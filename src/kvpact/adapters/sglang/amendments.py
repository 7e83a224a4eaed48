"""Gives a request's retention to those of its pages that are stored, once it has ended.

No request waits for these calls, so they have a thread of their own, and are repeated until the
store has answered them. Ranks repeat the same calls, since they go by agreed verdicts and count
attempts, not seconds.
"""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Generator, Sequence
from dataclasses import dataclass
from heapq import heappop, heappush
from queue import SimpleQueue
from typing import Any, NamedTuple

from kvpact import Completion, Executor, GenerationError, Submission
from kvpact.adapters.fingerprint import keys_under
from kvpact.adapters.sglang.weights import Version
from kvpact.adapters.terms import ANSWERS, OUT_OF_REACH, EngineTerms, RareWarning
from kvpact.client.names import NameUsedError
from kvpact.sizes import MAX_KEYS

# Between attempts: 10 s in all for pages that SGLang has yet to back up, and a minute for a fault.
BACKUP_GAPS_S = (0.25, 0.75, 2.0, 3.0, 4.0)
FAULT_GAPS_S = (*BACKUP_GAPS_S, *[5.0] * 10)
PIECE_PAGES = MAX_KEYS // 4
MAX_OPEN = 16  # attempts, so that queries always find room in the executor's queue
MAX_OWED_PAGES = 1 << 23  # 256 MiB of hashes. Half of that room is kept for first attempts
AMENDMENT_PAGES = 16  # the room that one takes beside its hashes
BUSY_PAGES = 1 << 17  # with so many owed, none waits for a backup, which may never come
REPEATED_PAGES_PER_S = 1 << 17  # at most, since this thread takes time from the scheduler's
LOOK_S = 0.005  # between looks at the open calls

_Attempt = Generator[Submission, Completion, Sequence[float]]  # which returns the gaps that apply


class _Piece(NamedTuple):
    """The hashes of one call's pages."""

    packed: bytes
    pages: int

    def hashes(self) -> list[bytes]:
        size = len(self.packed) // self.pages
        return [self.packed[at : at + size] for at in range(0, len(self.packed), size)]


@dataclass(eq=False, slots=True)
class _Amendment:
    version: Version
    pieces: list[_Piece]
    name: str
    tenant: str | None
    retain_s: float | None
    awaits_backups: bool
    attempts: int = 0

    @property
    def pages(self) -> int:
        return AMENDMENT_PAGES + sum(piece.pages for piece in self.pieces)


class Amendments:
    def __init__(
        self, executor: Executor, server: EngineTerms, switch_to: Callable[[Version], bool]
    ) -> None:
        self._executor = executor
        self._by_backups_s = server.retain_s or 0
        self._switch_to = switch_to
        self._new = SimpleQueue[_Amendment | None]()
        self._due = deque[_Amendment]()
        self._later: list[tuple[float, int, _Amendment]] = []  # a heap
        self._open: dict[Submission, tuple[_Amendment, _Attempt]] = {}
        self._owed_pages = 0
        self._next_repeat_at = 0.0
        self._warn = RareWarning(
            logging.getLogger(__name__),
            "kvpact: stored pages have not got a request's retention: %s",
        )
        self._thread = threading.Thread(target=self._run, name="kvpact amendments", daemon=True)
        self._thread.start()

    def add(self, version: Version, pages: Sequence[str], terms: EngineTerms, name: str) -> None:
        awaits_backups = (terms.retain_s or 0) > self._by_backups_s
        parts = (pages[start : start + PIECE_PAGES] for start in range(0, len(pages), PIECE_PAGES))
        pieces = [_Piece(bytes.fromhex("".join(part)), len(part)) for part in parts]
        wish = terms.tenant, terms.retain_s, awaits_backups
        self._new.put(_Amendment(version, pieces, name, *wish))

    def close(self) -> None:
        self._new.put(None)
        self._thread.join()

    def _run(self) -> None:
        while True:
            while not (self._new.empty() and self._owed_pages):
                if (new := self._new.get()) is None:
                    return
                if self._owed_pages < MAX_OWED_PAGES:
                    self._owed_pages += new.pages
                    self._due.append(new)
                else:
                    self._warn("too many are waiting")
            self._repeat_those_due()
            while self._due and len(self._open) < MAX_OPEN:
                self._go_on(owed := self._due.popleft(), self._attempt(owed), None)
            if not (ended := [call for call in self._open if call.done()]):
                time.sleep(LOOK_S)
            for call in ended:
                self._go_on(*self._open.pop(call), call)

    def _repeat_those_due(self) -> None:
        while self._later:
            if (due_at := max(self._later[0][0], self._next_repeat_at)) > time.monotonic():
                return
            self._due.append(owed := heappop(self._later)[-1])
            self._next_repeat_at = due_at + owed.pages / REPEATED_PAGES_PER_S

    def _go_on(self, owed: _Amendment, attempt: _Attempt, ended: Submission | None) -> None:
        gaps_s: Sequence[float] = ()
        try:
            call = next(attempt) if ended is None else attempt.send(ended.result())
            self._open[call] = owed, attempt
            return
        except StopIteration as end:
            gaps_s = end.value
        except (GenerationError, NameUsedError):  # a client may give two requests one id
            pass
        room = MAX_OWED_PAGES // 2 if gaps_s is FAULT_GAPS_S else BUSY_PAGES
        if owed.attempts < len(gaps_s) and self._owed_pages < room:
            heappush(self._later, (time.monotonic() + gaps_s[owed.attempts], id(owed), owed))
            owed.attempts += 1
        else:
            self._owed_pages -= owed.pages
            if gaps_s is FAULT_GAPS_S:
                self._warn("it is given up")

    def _attempt(self, owed: _Amendment) -> _Attempt:
        """It goes on past a failure, to reach what it can."""
        if not self._switch_to(owed.version):
            return FAULT_GAPS_S
        executor, label = self._executor, f"amend {owed.name} {owed.attempts}"
        options: dict[str, Any] = {"tenant": owed.tenant, "retain_s": owed.retain_s, "label": label}
        end, is_answered, are_all_stored = None, True, True
        for packed in owed.pieces:
            piece = keys_under(owed.version.fingerprint, packed.hashes())
            match = yield executor.match(None, piece, after=end, **options)
            # Pages that were written behind a lost prefix have plain keys, which no match reaches.
            plain = yield executor.lookup(None, piece, **options)
            if not (end := match.end).placed:
                return FAULT_GAPS_S
            is_answered &= match.miss_cause not in OUT_OF_REACH and {*plain.reasons} <= ANSWERS
            are_all_stored &= all(plain.ok[match.leading_hits :])
        if not is_answered:
            return FAULT_GAPS_S
        return BACKUP_GAPS_S if owed.awaits_backups and not are_all_stored else ()
