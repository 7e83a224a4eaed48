"""What a store must never serve again. Pure: no I/O and no clock.

Blocks never change, so a block is wrong only if it was revoked. A store's revocations form one
*log*, which never takes one back. Copies of it merge by union, in any order and any number of
times, so whoever has one may pass it to whoever lacks it, and no copy is ever too old to be
believed. An entry leaves it only for one that implies it; see `horizons.py`.

Each write of a tenant belongs to one *era* of that tenant, for good and in every copy. An erasure
begins a new era, and revokes the writes of all earlier ones.
"""

import re
import struct
from bisect import bisect_right
from collections.abc import Iterable
from typing import NamedTuple, Protocol

from kvpact.keys.identity import ID_BYTES, TENANT_BYTES, digest
from kvpact.protocol.horizons import FOR_EVER, horizon, horizon_of, needed_until
from kvpact.sizes import MAX_KEYS

# A kind, its subject and a number. Kinds that this release does not know are kept and passed on.
ENTRY = struct.Struct(f"<Q{ID_BYTES}sQ")
RETIREMENT = 1  # the subject is a generation's id
WITHDRAWAL = 2  # the subject begins with an offload's first stamp; the number counts its blocks
ERASURE = 3  # the subject is a tenant's id, and the era that begins
QUOTA = 4  # the subject is a tenant's id and a version; the number is as `Quota.size_bytes`
# A block does not say which model it is of. So a node that is told of an identity of that model
# answers the first of these with the second.
MODEL_RETIREMENT = 5  # the subject is a digest of a generation's id and a model's name
IDENTITY_RETIREMENT = 6  # the subject is an identity
UPGRADE = 7  # no subject; the number is the level that is in force from now on
RACK = 8  # the subject is a node's position in a fixed list, and its rack; the number is a version
# 9 and 11 are in `horizons.py`.
PAIRS = 10  # no subject; a number stands for some tenants
LIFE, CENSUS = 20, 21  # old logs have them, for replicas of release 0.11
ERA = 30  # as an erasure, but it only begins the era, and leaves earlier writes alone
# 40 is in `migrations/valkey/shortening.py`.
# 50 to 56 are in `notices.py`.
BANS = frozenset({RETIREMENT, ERASURE, MODEL_RETIREMENT, IDENTITY_RETIREMENT})
HAS_PAIRS = ENTRY.pack(PAIRS, b"", 0)  # the store has been asked for two copies of some block
EVERY_TENANT = bytes(TENANT_BYTES)  # in an ERA
PAGE_ENTRIES = 2048  # in one message
MAX_ENTRIES = 1 << 20
WINDOW_STAMPS = 64  # that one entry of an expiry can name
MAX_ERA = (1 << 32) - 1  # or version of a quota
NO_QUOTA = (1 << 64) - 1
MAX_MODEL_CHARS = 200  # with quotes, in the description of an identity

_OF_TENANT = struct.Struct(f"<{TENANT_BYTES}sI")


class Quota(NamedTuple):
    version: int  # the highest holds
    # For a store with a map. A listed node cannot know its share, so there it is for each node.
    size_bytes: int


class Write(Protocol):
    """What the log needs to know of a write, in memory or on a drive, apart from its stamp."""

    @property
    def generation(self) -> bytes: ...
    @property
    def identity(self) -> bytes: ...
    @property
    def tenant(self) -> bytes: ...
    @property
    def era(self) -> int: ...


def store_id(scope: str) -> bytes:
    """Names the store that a log belongs to: `etcd/NAME`, or a fixed list as it is spelled."""
    return digest("store", scope)


def has_pairs(tenant: bytes) -> bytes:
    """As HAS_PAIRS, for a 4,096th of all tenants."""
    return ENTRY.pack(PAIRS, b"", 1 + int.from_bytes(tenant[:2]) % 4096)


def retirement(generation: bytes) -> bytes:
    return ENTRY.pack(RETIREMENT, generation, 0)


def withdrawal(first_stamp: int, count: int) -> bytes:
    """Revokes the writes of one offload, wherever they have been copied to."""
    return ENTRY.pack(WITHDRAWAL, first_stamp.to_bytes(8, "little"), count)


def erasure(tenant: bytes, era: int) -> bytes:
    return ENTRY.pack(ERASURE, _OF_TENANT.pack(tenant, era), 0)


def erased_by(entries: Iterable[bytes]) -> list[bytes]:
    """The tenants."""
    found = map(ENTRY.unpack, entries)
    return [subject[:TENANT_BYTES] for kind, subject, _ in found if kind == ERASURE]


def new_era(tenant: bytes, era: int) -> bytes:
    return ENTRY.pack(ERA, _OF_TENANT.pack(tenant, era), 0)


def quota(tenant: bytes, version: int, size_bytes: int) -> bytes:
    return ENTRY.pack(QUOTA, _OF_TENANT.pack(tenant, version), size_bytes)


# A name that was too long has lost its closing quote, and no command can give it.
_QUOTED_MODEL = re.compile(r"""model (['"])(?:\\.|(?!\1)[^\\])*\1?""")


def model_retirement(generation: bytes, description: str) -> bytes:
    """`description` is an identity's, or just its start, as `described_model` gives that."""
    quoted = _QUOTED_MODEL.match(description)
    model = quoted[0] if quoted else description.partition(", dtype ")[0]
    return ENTRY.pack(MODEL_RETIREMENT, digest("model", generation, model), 0)


def described_model(model: str) -> str:
    return f"model {model!r:.{MAX_MODEL_CHARS}}"


def identity_retirement(identity: bytes) -> bytes:
    return ENTRY.pack(IDENTITY_RETIREMENT, identity, 0)


def upgrade_to(level: int) -> bytes:
    return ENTRY.pack(UPGRADE, b"", level)


def level_after(entries: Iterable[bytes]) -> int:
    """The highest level that they put in force, or 0."""
    found = map(ENTRY.unpack, entries)
    return max((number for kind, _, number in found if kind == UPGRADE), default=0)


def split_entries(packed: bytes) -> list[bytes]:
    """Raises ValueError unless these are whole entries, end to end."""
    if len(packed) % ENTRY.size:
        raise ValueError(f"{len(packed)} bytes are no whole number of revocations")
    return [packed[at : at + ENTRY.size] for at in range(0, len(packed), ENTRY.size)]


class Log:
    """One copy of a store's log."""

    def __init__(self, entries: Iterable[bytes] = ()) -> None:
        self.entries: list[bytes] = []  # as this copy learned them. A horizon begins a new list
        self.lasting = 0  # how many of them are not passing
        # The sums of the others but for the horizon, by until when they are needed.
        self.passing: dict[int, int] = {}
        self.horizon_s = 0
        # By window, a bit for each write that counts as withdrawn; `expiries.py` keeps them.
        self.lapsed: dict[int, int] = {}
        self.retired: set[bytes] = set()  # generations
        self.retired_identities: set[bytes] = set()
        self.eras: dict[bytes, int] = {}  # by tenant. That of any other is 0
        self._begun: dict[bytes, list[int]] = {}  # by tenant: the eras that erase nothing
        self.shared_eras: list[int] = []  # the same for every tenant
        self.quotas: dict[bytes, Quota] = {}  # by tenant
        # The entries whose writes are to be overwritten, each with how many came before it.
        self.erasing: dict[bytes, int] = {}
        self.ban_count = 0
        self.level = 0  # the highest that they put in force
        self.has_pairs = False  # whether HAS_PAIRS is among the entries
        self._known: set[bytes] = set()
        self._sum = 0
        self._withdrawn: list[tuple[int, int]] = []  # the start and stop of stamps, sorted
        self.merge(entries)

    def __contains__(self, entry: bytes) -> bool:
        return entry in self._known

    @property
    def sum(self) -> bytes:
        """Equal for two copies if they have the same entries, in whatever order."""
        return self._sum.to_bytes(ID_BYTES)

    @property
    def has_withdrawals(self) -> bool:
        return bool(self._withdrawn or self.lapsed)

    def lacks(self, entries: Iterable[bytes]) -> list[bytes]:
        """But for those that its horizon implies."""
        return self._needed([entry for entry in dict.fromkeys(entries) if entry not in self._known])

    def merge(self, entries: Iterable[bytes]) -> list[bytes]:
        """Returns those that were new."""
        new, withdrawals = self.lacks(entries), len(self._withdrawn)
        if (horizon_s := horizon_of(new)) > self.horizon_s:
            self._move_horizon(horizon_s)
            new = self._needed(new)
        for entry in new:
            kind, subject, number = ENTRY.unpack(entry)
            self._sum ^= (own_sum := int.from_bytes(digest(entry)))
            if (until_s := needed_until(entry)) == FOR_EVER:
                self.lasting += 1
            elif entry != horizon(until_s):
                self.passing[until_s] = self.passing.get(until_s, 0) ^ own_sum
            self.ban_count += kind in BANS
            if kind in (RETIREMENT, IDENTITY_RETIREMENT, ERASURE):
                self.erasing[entry] = len(self.erasing)
            if kind == RETIREMENT:
                self.retired.add(subject)
            elif kind == IDENTITY_RETIREMENT:
                self.retired_identities.add(subject)
            elif kind == ERASURE:
                tenant, era = _OF_TENANT.unpack(subject)
                self.eras[tenant] = max(era, self.eras.get(tenant, 0))
            elif kind == ERA and subject.startswith(EVERY_TENANT):
                self.shared_eras.append(_OF_TENANT.unpack(subject)[1])
            elif kind == ERA:
                tenant, era = _OF_TENANT.unpack(subject)
                self._begun.setdefault(tenant, []).append(era)
                self.eras.setdefault(tenant, 0)
            elif kind == QUOTA:
                tenant, version = _OF_TENANT.unpack(subject)
                given = Quota(version, number)
                self.quotas[tenant] = max(given, self.quotas.get(tenant, given))
            elif kind == UPGRADE:
                self.level = max(self.level, number)
            elif kind == WITHDRAWAL:
                start = int.from_bytes(subject[:8], "little")
                self._withdrawn.append((start, start + min(number, MAX_KEYS)))
        if len(self._withdrawn) > withdrawals:
            self._withdrawn.sort()
        self._known.update(new)
        self.has_pairs = HAS_PAIRS in self._known
        self.entries += new
        return new

    def _needed(self, entries: list[bytes]) -> list[bytes]:
        if not (horizon_s := self.horizon_s):
            return entries
        return [entry for entry in entries if needed_until(entry) >= horizon_s]

    def _move_horizon(self, horizon_s: int) -> None:
        if self.horizon_s:
            self._sum ^= int.from_bytes(digest(horizon(self.horizon_s)))
        self.horizon_s = horizon_s
        for until_s in [until_s for until_s in self.passing if until_s < horizon_s]:
            self._sum ^= self.passing.pop(until_s)
        self.entries = self._needed(self.entries)
        self._known = set(self.entries)

    def live_eras(self, tenant: bytes) -> set[int]:
        """Those that are not erased. A new write gets the latest."""
        first = self.eras.get(tenant, 0)
        begun = [*self._begun.get(tenant, ()), *self.shared_eras] if tenant else []
        return {first, *[era for era in begun if era > first]}

    def shared_era_from(self, started_s: float) -> list[bytes]:
        """The entry, if any, that puts new writes beyond each erasure from before that date, should
        the log have lost one. Eras are dates, and no later erasure may have as early a one."""
        era = max([int(started_s) - 1, *self.shared_eras])
        return [new_era(EVERY_TENANT, era)] if 0 < era < MAX_ERA else []

    def erases(self, write: Write) -> bool:
        """Whether it is retired or erased. Any thread may ask."""
        return (
            write.generation in self.retired
            or write.identity in self.retired_identities
            or write.era < self.eras.get(write.tenant, 0)
        )

    def page(self, skip: int) -> bytes:
        return b"".join(self.entries[skip : skip + PAGE_ENTRIES])

    def is_withdrawn(self, stamp: int) -> bool:
        return self.withdraws_any(stamp, stamp)

    def withdraws_any(self, first: int, last: int) -> bool:
        """Of the stamps from `first` to `last`."""
        if self.lapsed:
            for window in range(first - first % WINDOW_STAMPS, last + 1, WINDOW_STAMPS):
                bits = self.lapsed.get(window, 0) & (2 << min(last - window, WINDOW_STAMPS)) - 1
                if bits >> max(first - window, 0):
                    return True
        at = bisect_right(self._withdrawn, (last, 1 << 65))
        while at and first - self._withdrawn[at - 1][0] < MAX_KEYS:
            at -= 1
            if first < self._withdrawn[at][1]:
                return True
        return False
