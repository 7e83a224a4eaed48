"""What an operator asks a node, and its answers: statistics, identities, tenants and erasures.
The rules at the top of `messages.py` hold for them too."""

from typing import Annotated

from msgspec import Meta, Struct

from kvpact.protocol.messages import Id, Plain, Tagged
from kvpact.protocol.revocations import ENTRY
from kvpact.protocol.terms import Tenant
from kvpact.protocol.version import OLDEST_LEVEL

MAX_LISTED_IDENTITIES = 1024  # in one answer; each answer costs the node a pass over them all
MAX_LISTED_TENANTS = 1024  # likewise
MAX_COMPARED_IDENTITIES = 16  # whose layouts' parts one answer holds


class AskStats(Tagged, tag=8):
    id: int
    store_id: bytes = b""  # of the fixed list that the answer is to be about


class AskIdentities(Tagged, tag=19):
    id: int
    generation: Id | None = None  # only those of this generation
    skip: Annotated[int, Meta(ge=0)] = 0
    # If any are given, only these identities are listed, and with their `layout_parts`.
    compared: Annotated[tuple[Id, ...], Meta(max_length=MAX_COMPARED_IDENTITIES)] = ()


class HeldIdentity(Plain):
    identity: Id  # zeros for blocks whose writer named none
    generation: Id
    description: str  # empty from a restart until an executor names it again
    blocks: int
    stored_bytes: int
    links: int  # open ones that use it
    idle_s: float | None  # since its last request; None if there was none since the node started
    layout_parts: bytes = b""


class Identities(Tagged, tag=20):
    """Up to MAX_LISTED_IDENTITIES, the most recently used first."""

    id: int
    identities: list[HeldIdentity]
    total: int


class AskWiped(Tagged, tag=75):
    """Are the writes that this entry of the log names overwritten? The answer is `Wiped`."""

    id: int
    entry: Annotated[bytes, Meta(min_length=ENTRY.size, max_length=ENTRY.size)]
    nodes: tuple[str, ...] = ()  # the caller's fixed list
    gives_up: bool = False  # on the other nodes of the lists that it has replaced
    gives_up_drives: bool = False  # that the node has had, and lacks now


class Wiped(Tagged, tag=76):
    id: int
    is_done: bool
    progress: int = 0  # changes for as long as the node gets further
    trouble: str = ""  # what it is waiting for
    is_of_another_list: bool = False  # too, which may have nodes that the caller's lacks
    other_list: tuple[str, ...] = ()  # that one, if the node has been told it
    knows_no_list: bool = False  # no replica has called it since it was empty
    left_out: tuple[tuple[str, ...], ...] = ()  # as `Lists.left_out`
    left_out_drives: tuple[str, ...] = ()  # as `KnownDrives.left_out`, once it is done


class AskTenants(Tagged, tag=77):
    id: int
    first: Tenant = b""  # only those with this id or a higher one
    most: Annotated[int, Meta(ge=1, le=MAX_LISTED_TENANTS)] = MAX_LISTED_TENANTS


class HeldTenant(Plain):
    """The counts are of blocks, since the node started."""

    tenant: Tenant
    name: str = ""  # empty from a restart until a call names it again
    era: int = 0
    quota_version: int = 0
    quota_bytes: int | None = None  # the node's part
    blocks: int = 0
    used_bytes: int = 0
    disk_bytes: int = 0
    hits: int = 0
    stored: int = 0
    evicted: int = 0
    floods: bool = False


class Tenants(Tagged, tag=78):
    id: int
    tenants: list[HeldTenant]  # in the order of their ids


class NodeStats(Struct, tag=11, array_like=True):
    capacity_bytes: int = 0
    used_bytes: int = 0
    staged_bytes: int = 0
    blocks: int = 0
    staged_writes: int = 0
    connections: int = 0
    eviction_age_s: float | None = None  # how long the last evicted blocks had been stored
    requests: int = 0
    slices_in: int = 0
    slices_out: int = 0
    bytes_in: int = 0
    bytes_out: int = 0
    hits: int = 0
    misses: int = 0
    published: int = 0
    aborted: int = 0
    expired: int = 0
    evicted: int = 0
    started_s: float = 0.0  # Unix time
    uptime_s: float = 0.0
    # Blocks that had to be written: those that the node remembers evicting, and those it never saw.
    missed_evicted: int = 0
    missed_new: int = 0
    # Of the bytes lately used or written, those that it held; and estimates for other capacities.
    hit_ratio: float | None = None
    hit_ratio_at_half: float | None = None
    hit_ratio_at_twice: float | None = None
    hit_ratio_at_four_times: float | None = None
    obstacle: str = ""  # why it does not serve, or cannot follow its map
    # The link: "in" carries offloads, and "out" reloads.
    busy_in_s: float = 0.0  # in all: the time with a turn in flight
    busy_out_s: float = 0.0
    wait_in_s: float = 0.0  # how long the link needs for all that is queued now
    wait_out_s: float = 0.0
    shed_in: int = 0  # jobs
    shed_out: int = 0
    stalled_s: float = 0.0  # in all: the time in which the node could not have answered
    stalled_share: float = 0.0  # the same, as a share of the last ten seconds or so
    plain_bytes_in: int = 0  # what `bytes_in` would be if no slice were coded
    stored_bytes: int = 0  # that published blocks took, in all
    # The disk tier, summed over its drives.
    drives: int = 0
    drives_well: int = 0
    disk_trouble: str = ""  # with the others
    disk_capacity_bytes: int = 0
    disk_used_bytes: int = 0
    disk_blocks: int = 0
    disk_hits: int = 0  # those of `hits` that had to be read from a disk
    disk_bytes_read: int = 0
    disk_bytes_written: int = 0
    disk_lifetime_bytes: int = 0  # written by earlier processes too
    disk_spare_bytes: int | None = None  # that the budget would allow now, if there is one
    disk_evicted: int = 0  # blocks that were overwritten
    disk_declined: int = 0  # blocks that were not written, to keep within the budget
    disk_skipped: int = 0  # or because they had left memory before a drive got to them
    disk_damaged: int = 0  # blocks
    disk_errors: int = 0  # calls
    disk_late: int = 0  # requests that gave up on a drive
    # Estimates of the blocks that had to be stored again, and would have hit
    missed_for_space: int = 0  # with disks of twice the size
    missed_for_budget: int = 0  # with no limit on their writes
    release: str = "0.9"
    level: int = OLDEST_LEVEL  # as in `NodeGreeting`
    level_in_force: int = OLDEST_LEVEL
    older_links: int = 0  # open ones, from executors that speak only a lower level than the node
    rack: str = ""
    wrong_tags: int = 0  # frames of offloads whose slices were not those that had been sent
    tenants: int = 0  # that have blocks in memory
    flooding_tenants: int = 0
    evicted_for_flooding: int = 0  # blocks of those
    evicted_for_quota: int = 0
    unwiped: int = 0  # erasures and retirements whose writes may not all be overwritten yet
    trials: int = 0
    failed_trials: int = 0  # not counting `quick` ones
    shed_walks: int = 0
    lapsed: int = 0  # blocks that have left memory because their `expire_s` was over
    retentions: int = 0  # blocks, each time that it was asked for
    retentions_refused: int = 0
    retained_bytes: int = 0
    retainable_bytes: int = 0
    disk_retained_bytes: int = 0
    disk_retainable_bytes: int = 0
    copied_in_bytes: int = 0  # from other nodes
    copied_out_bytes: int = 0
    short_blocks: int = 0  # that it holds, and whose other copy is missing or not yet confirmed
    level_of_files: int = OLDEST_LEVEL  # releases of lower ones refuse them
    detached: int = 0  # 1 once it has let go of its data directory, as in `detaching.py`
    hidden_by_date: int = 0  # blocks that a request passed over, though their timer had not ended
    hidden_by_key: int = 0  # or since its sender lacks their encryption key
    refused_for_clock: int = 0  # requests of expiring offloads
    date_ahead_s: float = 0.0  # of the store date, as an executor last gave that
    outlasted: int = 0  # blocks that a call found, and that end later than its `expire_s`
    hidden_by_foreign_bans: int = 0  # how often a request has passed over writes for such a ban
    foreign_bans_on: tuple[str, ...] = ()  # the nodes whose bans those were
    withheld: int = 0  # how often a request has passed over old writes, as in `vouching.py`
    may_withhold: int = 0  # 1 if it may have some, and its log for the caller's store is not whole
    has_whole_log: int = 0  # 1 if that log is


HIT_RATIOS = {
    0.5: "hit_ratio_at_half",
    1: "hit_ratio",
    2: "hit_ratio_at_twice",
    4: "hit_ratio_at_four_times",
}
"""The field of `NodeStats` for each multiple of the capacity."""
