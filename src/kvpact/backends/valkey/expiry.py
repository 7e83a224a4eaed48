"""The jobs that give stored writes an earlier time. `expiry.lua` is the server's half, and
`executor/transfer/expiry_rounds.py` says which servers are asked."""

import struct
import time
from binascii import hexlify, unhexlify
from collections.abc import Callable, Mapping, Sequence
from math import inf

from kvpact.backends.positions import pick
from kvpact.backends.task import Batch, Step
from kvpact.backends.valkey.blankets import READING_KEYS_S, names_for
from kvpact.backends.valkey.jobs import (
    JOBS,
    MOVED,
    NO_TOUCH,
    PATIENCE_S,
    SHORTEN,
    TOUCH,
    UNSYNCED,
    BatchJob,
    LinkJob,
    ReadJob,
    library_call,
    pack_writes,
)
from kvpact.backends.valkey.stream import Stream, command
from kvpact.backends.valkey.syncer import Syncer
from kvpact.backends.valkey.topology import slot_ranges
from kvpact.keys.identity import split_ids
from kvpact.protocol import codes
from kvpact.protocol.debts import Debt, is_blanket, names_a_block, names_of
from kvpact.protocol.expiries import End, Outlasting, expiries, with_lead
from kvpact.protocol.lives import Lives
from kvpact.protocol.revocations import Log, split_entries
from kvpact.timing import MAP_LAG_S


class AskEntries(LinkJob):
    """Servers announce nothing, so a call asks for the entries that would change its course."""

    entries: list[bytes]

    def __init__(self, request: bytes, *subjects: bytes) -> None:
        self._command = library_call(request, *map(hexlify, subjects))

    def send(self, stream: Stream) -> None:
        stream.send([self._command])

    def receive(self, stream: Stream) -> bool:
        self.entries = split_entries(unhexlify(stream.string()))
        return True


def depends_on_life(step: Step, lives: Lives) -> bool:
    """A write must enter its life once any are kept. A lookup precedes each round that is left out
    for its tenant's life."""
    if step is Step.PUT:
        return not lives.are_kept
    return step is (Step.LOOKUP if lives.are_complete else Step.EXPIRE)


class Shortening(ReadJob):
    """Each SHORTEN among its codes stands for a HIT, once the log has the job's entries and a
    `Confirm` has followed. Each UNSYNCED needs only the latter."""

    _outlasting: Mapping[int, bytes] = {}  # stamps, by index
    given = inf  # the library's count of earlier times, once it had given this job's

    def entries_for(self, log: Log) -> list[bytes]:
        at_s = min([self.stamps[i] for i in self._outlasting]) / 1000
        stamps = struct.iter_unpack(">Q", unhexlify(b"".join(self._outlasting.values())))
        return expiries([Outlasting(stamp, self._tenant) for (stamp,) in stamps], at_s)

    @property
    def _tenant(self) -> bytes:
        assert self._task.terms
        return self._task.terms.tenant

    @property
    def _expire_s(self) -> float:
        assert self._task.terms and self._task.terms.expire_s is not None
        return self._task.terms.expire_s

    @property
    def _age_s(self) -> float:
        return max(time.monotonic() - self.called_s, 0.0)

    def confirmation(self) -> bytes:
        return self._request(b"lasting", b"0")

    def _names(self) -> list[bytes]:
        return names_of(split_ids(self._task.ids_at(self.batch.positions)))

    def _terms(self) -> list[bytes]:
        end = End.of_call(0.0, self._age_s, self._expire_s)
        lives_s = end.latest_s, end.time_s, self._expire_s
        return [*[b"%d" % (life_s * 1000) for life_s in lives_s], hexlify(self._tenant)]


class Confirm(LinkJob):
    """Waits a moment for the UNSYNCED codes of any of the jobs to turn into hits, or to fail."""

    def __init__(self, jobs: Sequence[Shortening], syncer: Syncer) -> None:
        """The first has waited longest."""
        self.jobs, self._syncer, self._until_s = jobs, syncer, time.monotonic() + PATIENCE_S
        self._called_s = min(job.called_s for job in jobs)
        self._command = jobs[0].confirmation()
        self._given, self._lasting = inf, 0

    def send(self, stream: Stream) -> None:
        stream.send([self._command])

    def receive(self, stream: Stream) -> bool:
        stream.number(b"*")
        self._given, self._lasting = min(self._given, stream.number(b":")), stream.number(b":")
        return (
            self._lasts(self.jobs[0])
            or not self._syncer.is_worth_awaiting(self._called_s)
            or time.monotonic() > self._until_s
        )

    def ends(self, job: Shortening) -> bool:
        """Afterwards, on the loop's thread. If so, the job has its final codes."""
        job.given = min(job.given, self._given)
        if not (lasts := self._lasts(job)) and self._syncer.is_worth_awaiting(job.called_s):
            return False
        code = codes.HIT if lasts else codes.NODE_UNHEALTHY
        job.codes = job.codes.replace(codes.whole(UNSYNCED), codes.whole(code))
        return True

    def _lasts(self, job: Shortening) -> bool:
        return min(job.given, self._given) <= self._lasting


class ShortenJob(Shortening):
    """For the writes that a call has found or made."""

    def send(self, stream: Stream) -> None:
        positions, keys = self._asked()
        writes = pack_writes(keys, pick(self._task.wanted, positions))
        stream.send([self._request(b"shorten", *writes, *self._terms())])

    def receive(self, stream: Stream) -> bool:
        self._outlasting = self._read_answer(stream)
        return self._done_waiting()

    def entries_for(self, log: Log) -> list[bytes]:
        entries = super().entries_for(log)
        self.stamps = list(pick(self._task.wanted, self.batch.positions))
        return entries


class ExpireJob(Shortening):
    """For all the server's writes of the blocks."""

    slots: Sequence[tuple[int, int]] | None = None  # that the answer speaks for, in a cluster
    lives_s: Mapping[bytes, float] = {}  # by tenant, that the server's log lacks
    has_successor = False  # on its link
    is_news: Callable[[Sequence[tuple[int, int]]], bool]  # such slots, to the executor
    _patient_for_news_s = inf

    def send(self, stream: Stream) -> None:
        names, age_ms = b" ".join(map(hexlify, self._names())), b"%d" % (self._age_s * 1000)
        stream.send([NO_TOUCH, self._request(b"expire", names, b"", *self._terms(), age_ms), TOUCH])

    def receive(self, stream: Stream) -> bool:
        stream.line()  # if an ACL refuses it, the keys only count as used
        if stream.number(b"*"):
            self.slots = slot_ranges(stream.string())
            lives = [each.split(b":") for each in stream.string().split()]
            self.lives_s = {unhexlify(tenant): int(life_ms) / 1000 for tenant, life_ms in lives}
            self._outlasting = self._read_answer(stream)
        else:
            self.codes[:], self.slots = codes.whole(MOVED) * len(self.codes), None
        stream.line()
        is_needless = self._loan.has_ended and self.has_successor
        # Its round is repeated if the executor has learned of the move by the time that it ends.
        if self.slots is not None and SHORTEN not in self.codes and self.is_news(self.slots):
            self._patient_for_news_s = min(self._patient_for_news_s, self._age_s + MAP_LAG_S)
            return self._loan.has_ended or self._age_s > self._patient_for_news_s
        return self.slots is not None or is_needless or self._age_s > READING_KEYS_S


class OweJob(Shortening):
    """For the servers that have not confirmed. This one gives the date, and keeps the debts."""

    unconfirmed: Sequence[tuple[int, int]] = ()  # their hash slots, if those are known

    def send(self, stream: Stream) -> None:
        self._least_age_s = self._age_s
        stream.send([command(b"TIME")])

    def receive(self, stream: Stream) -> bool:
        stream.number(b"*")
        date_s = int(stream.string()) + int(stream.string()) / 1e6
        end = End.of_call(date_s, self._age_s, self._expire_s)
        self._times_s = date_s - self._least_age_s, end.time_s
        self.codes[:] = codes.whole(SHORTEN) * len(self.codes)
        return True

    def entries_for(self, log: Log) -> list[bytes]:
        tenant, (called_s, time_s) = self._tenant, self._times_s
        is_for_census = not log.lives.exceed(tenant, self._expire_s)

        def entries(called_s: float, nodes: Sequence[bytes]) -> list[bytes]:
            debts = [Debt(name, called_s, time_s) for name in self._names()]
            return log.debts.entries_for(tenant, debts, nodes, 0, is_for_census, self._expire_s)

        # A blanket's life must be that of this call's own writes, or it would keep their like out.
        ranges = names_for(self.unconfirmed, log.debts.open_blankets(tenant).values())
        found = entries(time_s - with_lead(self._expire_s) if time_s else called_s, ranges)
        if not (found and is_blanket(found[0])):
            found = list(filter(names_a_block, entries(called_s, self.batch.owed_to)))
        if not found:
            self.codes[:] = codes.whole(codes.NODE_UNHEALTHY) * len(self.codes)
        return found


def job_for(batch: Batch) -> type[BatchJob]:
    if batch.step is Step.EXPIRE:
        return OweJob if batch.is_owed else ExpireJob
    has_expiry = (terms := batch.task.terms) and terms.expire_s is not None
    return ShortenJob if has_expiry and batch.step is Step.LOOKUP else JOBS[batch.step]
