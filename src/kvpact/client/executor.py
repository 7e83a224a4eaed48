"""The scheduler's handle on its rank's executor."""

import math
import operator
import os
import threading
import weakref
from collections.abc import Callable, Iterable, Sequence
from typing import Self

from msgspec import msgpack

from kvpact.client._collector import hold_collections, release_all, release_collections
from kvpact.client.arguments import (
    IDS,
    PLACED_HASH,
    Keys,
    Label,
    checked_age,
    checked_cpus,
    checked_deadline,
    checked_id,
    checked_keys,
    checked_label,
    checked_queue_limit,
    checked_slots,
)
from kvpact.client.calls import OpenCalls
from kvpact.client.encryption import check_tags, resolve_keyring
from kvpact.client.generations import Generations, check_name
from kvpact.client.names import UsedNames
from kvpact.client.pool import HostPool
from kvpact.client.process import Linux
from kvpact.client.results import (
    KINDS,
    ChainEnd,
    Completion,
    Pressure,
    ReplicaError,
    Submission,
)
from kvpact.client.shedding import Conversations, TenantLots
from kvpact.client.slots import SlotInUseError
from kvpact.client.stats import Stats, read_stats
from kvpact.client.system import Options, System
from kvpact.client.terms import checked_terms
from kvpact.ipc import records
from kvpact.ipc.channel import GENERATION_RETIRED, QUEUED, SWITCHING, TURNED_AWAY
from kvpact.ipc.records import (
    LOOKUP,
    MATCH,
    OFFLOAD,
    RELOAD,
    Config,
    Readiness,
    Refused,
    Repeated,
    Submit,
    agreed_id,
    keys_digest,
)
from kvpact.keys.chains import Cursor
from kvpact.keys.forms import NO_ORIGIN
from kvpact.keys.identity import ID_BYTES, Namespace
from kvpact.keys.layout_parts import pack
from kvpact.keys.shards import checked_holding
from kvpact.net.address import parse_addresses, resolve_secret
from kvpact.net.compression import compression_mode
from kvpact.protocol.terms import Terms
from kvpact.sizes import MAX_KEYS
from kvpact.store_option.locator import normalize_store
from kvpact.timing import GOSSIP_S, OPENING_S, PEER_TIMEOUT_S, SUSPECT_S, VERDICT_S

# Matches hold no slots, so their limit is this multiple of `max_queued_blocks`.
MATCH_BLOCKS_FACTOR = 16

_STATE_PRESSURE = {
    records.DOWN: Pressure.EXECUTOR_DOWN,
    records.INCOMPLETE: Pressure.REPLICA_INCOMPLETE,
    records.UNHEALTHY: Pressure.STORE_UNHEALTHY,
    records.READY: None,
}
_REPLACING = (
    "blocks never change, so an offload of plain keys needs if_absent=True. Pass it if a key "
    "always means the same block. If a key's block can change, also give each version a key of its "
    "own, with derive_key(key, version)"
)
_CLOSED = "the executor is closed, or belongs to this process's parent"
_open_executors: "weakref.WeakSet[Executor]" = weakref.WeakSet()


class Executor:
    """Offloads and reloads one rank's slices, and agrees on each verdict with the other ranks.

    Give either `ranks`, where each rank of the replica listens, or `exchange`, which gets this
    rank's address and returns every rank's. `generation` names the weights. A lone rank may give
    None, for a fresh private name. Ranks that give the same `shard` hold equal slices, of which one
    copy is stored. With `shards`, a slot is those shards in equal parts, and replicas that cover
    the same shards share blocks with any number of ranks.
    `cpus` keeps the executor process on those cores. `metrics`, a port or HOST:PORT, is where that
    process serves Prometheus metrics. `encryption_keys`, by default KVPACT_ENCRYPTION_KEYS, has the
    slices encrypted before they leave the machine.

    Calls with the same `op_id` on all ranks are one operation. With `op_id=None` a call is named by
    its kind, its keys and its `label`, and calls may come in any order. A name, like an id, stands
    for one attempt. A call's `deadline_s` brings this rank's vote forward to that long after it.
    Calls for different values of `tenant` share no block. Placed and exact keys carry theirs.
    See docs/api.md.
    """

    _system: System = Linux()  # the simulation has its own

    def __init__(
        self,
        pool: HostPool,
        *,
        store: str | Sequence[str],
        rank: int,
        namespace: Namespace,
        generation: str | None,
        ranks: str | Sequence[str] | None = None,
        exchange: Callable[[str], Sequence[str]] | None = None,
        listen: str | None = None,
        # Keeps strangers out, and slices from being forged. Off, since kvpact cannot hand one to
        # other machines. Give it beyond loopback. See journal/authenticated-slices.md.
        secret: str | bytes | None = None,
        # Keeps the store from reading blocks. Off, since it takes cores, and keys that you must
        # look after. Give them if nodes or links are not trusted. See journal/encryption.md.
        encryption_keys: str | Sequence[str] | None = None,
        # These store equal slices once, and share blocks between sizes of replica. Off, since only
        # the engine knows its layout. Give one where that allows it. See journal/shards.md.
        shard: int | None = None,
        shards: Iterable[int] | None = None,
        peer_timeout_s: float = PEER_TIMEOUT_S,
        max_queued_blocks: int | None = None,
        # Keeps the executor off the scheduler's core. Off, since only you know which cores are
        # free. Give it if the scheduler is pinned. See journal/defaults.md.
        cpus: Iterable[int] | None = None,
        # Shows hits, refusals and sick nodes. Off, since any fixed port may be taken. Set it in
        # production. See journal/defaults.md.
        metrics: str | int | None = None,
    ) -> None:
        ranks = None if ranks is None else parse_addresses(ranks)
        check_name(generation, len(ranks or ()))
        if not isinstance(namespace, Namespace):
            raise TypeError("namespace must be a Namespace(model=..., dtype=...)")
        if not 0 < peer_timeout_s < math.inf:
            raise ValueError(f"peer_timeout_s must be above 0, not {peer_timeout_s}")
        self._limit = checked_queue_limit(
            max(pool.slots, MAX_KEYS) if max_queued_blocks is None else max_queued_blocks
        )
        holding = checked_holding(rank, shard, shards, pool.slice_bytes)
        compression_mode()  # a mistake there is best raised in the process that the user started
        self.pool, self.rank, self.namespace = pool, operator.index(rank), namespace
        system = self._system
        keyring = resolve_keyring(encryption_keys, pool.slice_bytes)
        config = Config(
            rank=self.rank,
            ranks=[],
            store=normalize_store(store),
            namespace=keyring.mark(namespace.fields()) if keyring else namespace.fields(),
            keyring=keyring,
            secret=resolve_secret(secret),
            peer_timeout_s=peer_timeout_s,
            slots=pool.slots,
            spans=list(pool.spans),
            scheduler=int.from_bytes(system.random_bytes(7)),
            max_queued_blocks=self._limit,
            holding=holding,
            layout_parts=b"" if self.rank else pack(namespace.layout_parts),
        )
        check_tags(config)
        checked_exchange = _checking_name(exchange, generation) if exchange else None
        options = Options(ranks, checked_exchange, listen, checked_cpus(cpus), metrics)
        process = system.start(config, pool, options)
        self.ranks, self.metrics_address = config.ranks, process.metrics_address
        self._generations = Generations(process.channel, system.random_bytes(ID_BYTES), generation)
        self._calls = OpenCalls(system, process, pool.slots, self._generations)
        pool._watch(self._calls.slots)
        self._close = weakref.finalize(self, _shut, self._calls)
        self._switch_lock = threading.Lock()
        self._close_lock = threading.RLock()
        # Switches are numbered as they are asked for. Work is refused until the last has succeeded.
        self._asked = self._switched = 0
        self._unconfirmed: tuple[str | None, bool] | None = None  # the last switch's arguments
        self._last_ids: list[int | None] = [None] * len(KINDS)
        self._used_names = UsedNames()
        self._conversations, self._lots = Conversations(), TenantLots()
        self._namespace, self._last_readiness = config.namespace, Readiness()
        self._patient_until_ns = system.now_ns() + OPENING_S * 1e9
        _open_executors.add(self)

    @property
    def generation(self) -> str:
        """The name of the current weights."""
        with self._calls.lock:
            return self._generations.name

    @property
    def identity(self) -> str:
        """Names all that must be equal for replicas to share blocks, the generation included. A
        `Catalog` takes it. It depends on every rank, so this raises `ReplicaError` until the
        replica has formed."""
        with self._calls.lock:
            self._require_open()
            readiness, generation = self._readiness(), self._generations.id
        if readiness.shape is None:
            raise ReplicaError("the identity is unknown until the replica has formed")
        return readiness.shape.scope(self._namespace, generation, readiness.store_scope).hex()

    @property
    def _switching(self) -> bool:
        return self._switched < self._asked

    def wait_ready(self, timeout_s: float | None = 30) -> None:
        """Wait until the replica has formed and the store answers."""
        calls = self._calls

        def formed() -> bool:
            shares = list(self._readiness().nodes.values())
            most_answer = 2 * shares.count(0) <= len(shares)
            return calls.state() == records.READY and most_answer

        def known() -> bool:
            readiness = self._readiness()
            if readiness.obstacle_is_final or calls.words[GENERATION_RETIRED]:
                return True
            impatient = self._system.now_ns() > self._patient_until_ns
            whole = impatient or all(readiness.nodes.values())
            return whole and not readiness.obstacle and formed() and not self._switching

        calls.wait(known, timeout_s)
        self._require_open()
        with calls.lock:
            readiness = self._readiness()
            if calls.words[GENERATION_RETIRED]:
                raise ReplicaError(self._obstacle())
            if formed() and not self._switching:
                return
            obstacle = readiness.obstacle or self._obstacle()
        if readiness.obstacle_is_final:
            raise ReplicaError(f"rank {self.rank} was turned away: {obstacle}")
        raise TimeoutError(f"rank {self.rank} is not ready: {obstacle}")

    def match(
        self,
        op_id: int | None,
        hashes: Iterable[bytes],
        *,
        after: Completion | ChainEnd | None = None,
        tenant: str | None = None,
        retain_s: float | None = None,
        # Finds blocks that are still on their way. Off, since a chain that never comes costs the
        # whole wait. Give it in a decoder. See journal/waiting.md.
        wait_s: float | None = None,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Submission:
        """Find the stored prefix of a chain of block hashes. The completion's `keys` say where each
        block is, or is to go. `after` is an earlier match, whose chain this one continues."""
        try:
            hold_collections()
            chain, cursor = checked_keys(hashes), None
            if chain.origin is not None:
                raise ValueError(PLACED_HASH)
            if after is not None:
                end = after.end if isinstance(after, Completion) else after
                if not isinstance(end, ChainEnd):
                    raise TypeError("after= takes the completion of a match, or its end")
                if tenant not in (None, end.tenant):
                    raise ValueError(f"after= continues a chain of tenant {end.tenant!r}")
                chain, cursor, tenant = chain._replace(origin=end._origin), end._cursor, end.tenant
            terms = checked_terms(chain, tenant, retain_s, wait_s=wait_s)
            return self._submit(MATCH, op_id, label, deadline_s, chain, terms, (), after=cursor)
        finally:
            release_collections()

    def offload(
        self,
        op_id: int | None,
        keys: Iterable[bytes],
        slots: Iterable[int],
        *,
        if_absent: bool = False,
        generation: str | None = None,
        # Keeps customers apart. Off, since tenants share not even a system prompt. Give it if your
        # customers do not trust each other. See journal/tenant-fairness.md.
        tenant: str | None = None,
        # These keep blocks through any load, and bound their life. Off, since each costs other
        # hits. Give them for a time that you have promised. See journal/retention.md.
        retain_s: float | None = None,
        expire_s: float | None = None,
        # With 2, blocks outlast a rack. Off, since it takes twice the memory. Give it for blocks
        # that cost too much to compute again. See journal/two-copies.md.
        copies: int = 1,
        # An erasure of the tenant within so many seconds fails the call. Off, since only you know
        # when their request came. Give it if offloads can lag. See journal/engine-rules.md.
        age_s: float | None = None,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Submission:
        """Store the slots' slices. A block that is already stored is kept, and ends as a hit. With
        plain keys, `if_absent=True` must say that this is meant. `generation` is the one that the
        slices were computed under. Plain keys need it once this executor has switched."""
        try:
            hold_collections()
            checked = checked_keys(keys)
            if checked.wanted:  # exact keys count as the keys that they came from
                checked = checked._replace(wanted=b"")
            if generation is not None and not isinstance(generation, str):
                raise TypeError(f"a generation is a str or None, not {type(generation).__name__}")
            if not (if_absent or checked.pieces):
                raise ValueError(_REPLACING)
            terms = checked_terms(checked, tenant, retain_s, expire_s, copies)
            since_ns = 0 if age_s is None else checked_age(age_s, self._system.now_ns())
            return self._submit(
                OFFLOAD, op_id, label, deadline_s, checked, terms, slots, generation, None, since_ns
            )
        finally:
            release_collections()

    def reload(
        self,
        op_id: int | None,
        keys: Iterable[bytes],
        slots: Iterable[int],
        *,
        tenant: str | None = None,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Submission:
        """Fill the slots. After a miss a slot's content is undefined."""
        try:
            hold_collections()
            terms = checked_terms(checked := checked_keys(keys), tenant)
            return self._submit(RELOAD, op_id, label, deadline_s, checked, terms, slots)
        finally:
            release_collections()

    def lookup(
        self,
        op_id: int | None,
        keys: Iterable[bytes],
        *,
        tenant: str | None = None,
        retain_s: float | None = None,
        expire_s: float | None = None,
        label: Label = None,
        deadline_s: float | None = None,
    ) -> Submission:
        """Ask which blocks the store holds. The hits get any times as in an offload."""
        try:
            hold_collections()
            terms = checked_terms(checked := checked_keys(keys), tenant, retain_s, expire_s)
            return self._submit(LOOKUP, op_id, label, deadline_s, checked, terms, ())
        finally:
            release_collections()

    def poll(self, timeout_s: float | None = 0) -> list[Completion]:
        """Take some completions, waiting up to `timeout_s` for the first."""
        return self._calls.poll(timeout_s)

    def fileno(self) -> int:
        """A descriptor that is readable when `poll` is worth calling."""
        return self._calls.fileno()

    def switch_generation(
        self, name: str | None, timeout_s: float | None = 10, *, same_weights: bool = False
    ) -> list[Completion]:
        """Move to new weights, and return the completions of all earlier operations.

        The current name and names once left are refused, unless `same_weights` says that the name
        means the weights that it meant before. After a switch that was refused or timed out, work
        is refused until one succeeds.
        """
        completions = self._switch(number := self._ask_switch(), name, timeout_s, same_weights)
        self._confirm_switch(number)
        return completions

    def _confirm_switch(self, number: int) -> None:
        """Until its caller has seen it succeed, a switch may be made again."""
        if number == self._asked:
            self._unconfirmed = None

    def _ask_switch(self) -> int:
        """Refuse work from now on: however the switch ends, the weights may have changed."""
        with self._calls.lock:
            self._asked += 1
            self._calls.words[SWITCHING] = 1
            return self._asked

    def _switch(
        self, number: int, name: str | None, timeout_s: float | None, same_weights: bool
    ) -> list[Completion]:
        check_name(name, len(self.ranks))
        calls, generations = self._calls, self._generations
        with self._switch_lock:
            with calls.lock:
                self._require_open()
                if number < self._switched:
                    return []  # a later switch has overtaken it
                repeated = name is not None and (name, same_weights) == self._unconfirmed
                if not (same_weights or repeated):
                    generations.check_fresh(name)
            if not calls.cancel_all(timeout_s):
                raise TimeoutError(
                    f"earlier operations have no verdict after {timeout_s:g} s; work is refused "
                    "until switch_generation succeeds"
                )
            with calls.lock:
                self._require_open()
                if not repeated:
                    self._unconfirmed = None
                    generations.switch(name)
                    self._unconfirmed = (name, same_weights)
                completions = calls.take_all()
                self._switched = number
                calls.words[SWITCHING] = self._switching
                return completions

    def stats(self) -> Stats:
        with self._calls.lock:
            words, name = self._calls.words, self._generations.name
            obstacle = self._obstacle()
            return read_stats(words, self._readiness(), not obstacle, self._limit, name, obstacle)

    def close(self) -> list[Completion]:
        """Cancel what is open and end the executor process. Returns the completions not taken."""
        if self._calls.reentered:
            self._calls.halt()
            return []
        with self._close_lock:  # no caller may return while another is still closing
            if self._close.alive:
                return self._close() or []
            if not self._calls.closed:  # this is a signal handler, or the interpreter is exiting
                self._calls.halt()
            return []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _submit(
        self,
        kind: int,
        op_id: int | None,
        label: Label,
        deadline_s: float | None,
        checked: Keys,
        terms: Terms | None,
        slots: Iterable[int],
        computed_under: str | None = None,
        after: Cursor | None = None,
        since_ns: int = 0,
    ) -> Submission:
        keys, lengths, joined, pieces, origin, wanted, _, _ = checked
        count = len(keys)
        slots, packed = (
            checked_slots(slots, count, self.pool.slots) if kind <= RELOAD else ((), b"")
        )
        deadline_ns = (
            0 if deadline_s is None else checked_deadline(deadline_s, self._system.now_ns())
        )
        if op_id is not None and label is not None:
            raise TypeError("label= is for calls whose op_id is None")
        name = self._name(kind, label, checked, terms) if op_id is None else b""
        calls, words, generations = self._calls, self._calls.words, self._generations
        with calls.lock:
            if calls.halted or calls.closing:
                raise RuntimeError(_CLOSED)
            try:
                if op_id is not None:
                    op_id = checked_id(op_id, self._last_ids[kind])
                elif label is not None:
                    self._used_names.check(name)
            except ValueError:
                if kind == OFFLOAD and len(self.ranks) > 1:
                    self._undo_first_attempt(op_id, name, checked)
                raise
            if kind == OFFLOAD and computed_under is None and checked.headed < count:
                generations.check_never_switched()
            try:
                if packed:
                    calls.slots.take(packed, kind == RELOAD)
                # From here on the id or the name is used up, even if the call is refused.
                if op_id is not None:
                    self._last_ids[kind] = op_id
                elif label is not None:
                    self._used_names.add(name)
                number = None if op_id is None else agreed_id(op_id)
                submission = Submission(
                    calls, KINDS[kind], op_id, keys, slots, generations.name,
                    generations.switches, terms,
                )  # fmt: skip
                pressure = self._pressure()
                if origin is not None or computed_under is not None:
                    pressure = pressure or self._objection(origin, computed_under)
                tenant = terms.tenant if terms else b""
                if (tenant or self._lots.any_tenant) and not (pieces or after):
                    self._lots.note(tenant)
                # Under overload new requests are turned away, so that those begun are served whole.
                if words[TURNED_AWAY] and not (pieces or after):
                    block = self._conversations.identify(keys) if kind == MATCH else None
                    lot = self._lots.lot(block or name or b"%d" % (op_id or 0), tenant)
                    if lot < words[TURNED_AWAY]:
                        pressure = pressure or Pressure.OVERLOADED
                if pressure is None and (
                    words[QUEUED + kind] + count <= self._limit or self._has_room(kind, count)
                ):
                    submit = Submit(
                        kind, number, name, generations.id, lengths, joined, pieces, packed,
                        wanted, after, generations.draw, deadline_ns, terms, since_ns,
                    )  # fmt: skip
                    if calls.accept(submission, submit):
                        return submission
                calls.slots.release(packed, kind == RELOAD)
                refusal = Refused(kind, number, name)
                calls.refuse(submission, refusal, pressure or Pressure.QUEUE_FULL)
                return submission
            except SlotInUseError:
                raise
            except BaseException:
                calls.mend()
                raise

    def _undo_first_attempt(self, op_id: int | None, name: bytes, keys: Keys) -> None:
        """A peer that skipped it would pair its second attempt with that one."""
        op_id = None if op_id is None else operator.index(op_id)
        if op_id is None or op_id in IDS:
            self._calls.cancel_offload(op_id, name, keys.keys)
            call = (self._generations.id, keys.lengths, keys.joined, keys.pieces, b"")
            number = None if op_id is None else agreed_id(op_id)
            self._calls.send(Repeated(Submit(OFFLOAD, number, name, *call)))

    def _name(self, kind: int, label: Label, keys: Keys, terms: Terms | None) -> bytes:
        """For a call without an id: a digest of the kind, the keys, their tenant and the label."""
        if label is None and len(self.ranks) > 1:
            raise ValueError(
                "in a replica of several ranks a call needs an op_id or a label=, such as the "
                "request's name, that is the same on every rank"
            )
        origin = (keys.origin or b"") if keys.pieces else b""  # is part of a placed key
        rest = kind.to_bytes() + checked_label(label) + origin + keys.wanted
        rest += terms.tenant if terms else b""
        return keys_digest(keys.lengths, keys.joined, keys.pieces, rest)

    def _objection(self, origin: bytes | None, computed_under: str | None) -> Pressure | None:
        generations = self._generations
        if origin == NO_ORIGIN:
            return Pressure.NOT_PLACED
        current = origin is None or generations.is_current(origin)
        if current and computed_under in (None, generations.name):
            return None
        return Pressure.WRONG_GENERATION

    def _has_room(self, kind: int, blocks: int) -> bool:
        queued, limit = self._calls.words[QUEUED + kind], self._limit
        if kind == MATCH and queued:
            few = self._calls.open_matches < limit
            return few and queued + blocks <= limit * MATCH_BLOCKS_FACTOR
        return not queued or queued + blocks <= limit

    def _require_open(self) -> None:
        if self._calls.halted or self._calls.closing:
            raise RuntimeError(_CLOSED)

    def _pressure(self) -> Pressure | None:
        if pressure := _STATE_PRESSURE[self._calls.state()]:
            return pressure
        return Pressure.WRONG_GENERATION if self._switched < self._asked else None

    def _obstacle(self) -> str:
        """Why work would be refused or fail, in words. Empty if the rank is ready."""
        if self._calls.closed or self._calls.halted:
            return "the executor is closed"
        if self._calls.words[GENERATION_RETIRED]:
            return f"the store has retired generation {self._generations.name!r}; switch to another"
        pressure = self._pressure()
        if pressure is Pressure.WRONG_GENERATION:
            return "a call of switch_generation has yet to succeed"
        return (self._readiness().obstacle or pressure) if pressure else ""

    def _readiness(self) -> Readiness:
        if data := self._calls.channel.readiness.get():
            readiness = msgpack.decode(data, type=Readiness)
            readiness.shape = (
                readiness.shape or self._last_readiness.shape
            )  # a new executor has none
            self._last_readiness = readiness
        return self._last_readiness


def _checking_name(
    exchange: Callable[[str], Sequence[str]], generation: str | None
) -> Callable[[str], Sequence[str]]:
    """The number of ranks is known only after the exchange, and nothing has started by then."""

    def checked(own_address: str) -> Sequence[str]:
        ranks = parse_addresses(exchange(own_address))
        check_name(generation, len(ranks))
        return ranks

    return checked


def _shut(calls: OpenCalls) -> list[Completion]:
    try:
        calls.closing = True
        calls.cancel_all(VERDICT_S + GOSSIP_S)
        calls.stop(SUSPECT_S)
    finally:
        completions = calls.close()
    return completions


def _disown_executors() -> None:
    """A forked child must not hold its parent's ports, use its executors or end them."""
    release_all()
    for executor in list(_open_executors):
        if executor._close.detach():
            executor._calls.disown()
        executor._close_lock = threading.RLock()


os.register_at_fork(after_in_child=_disown_executors)
