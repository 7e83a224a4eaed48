"""Takes over a store that releases 0.1 to 0.7 left in etcd.

Their map knew nodes by address. Each such address becomes a node's name, which passes to the
directory that comes from there. The old keys stay, since nodes that are upgraded later need them to
name their blocks. Today's keys have other names.
"""

import logging
import time
import zlib
from collections.abc import Mapping
from contextlib import suppress
from random import SystemRandom

from msgspec import DecodeError, Struct, json, msgpack

from kvpact.cluster.etcd.client import Client, EtcdError
from kvpact.cluster.etcd.location import Location
from kvpact.cluster.etcd.log import EtcdLog
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.map.registry import Change, publish
from kvpact.cluster.map.storemap import MapId, StoreMap, Volume
from kvpact.cluster.timing import CALL_TIMEOUT_S
from kvpact.keys.identity import ID_BYTES
from kvpact.protocol.revocations import retirement
from kvpact.protocol.version import LEVEL

MAP, NODES, DRAIN, RETIRED = "map", "nodes/", "drain/", "retired/"
UNHEARD = b"unheard"  # a drained node may still be serving
IMPORTED = "retired-imported"  # how many keys under RETIRED are in the log

log = logging.getLogger(__name__)


class _OldMap(Struct):
    version: int
    nodes: tuple[str, ...]
    owners: tuple[int, ...]
    since: tuple[int, ...]
    lost: tuple[str, ...]


class _OldRecord(Struct):
    capacity_bytes: int = 0
    keeps_blocks: bool = True


def old_keys(location: Location) -> Mapping[str, bytes]:
    """The old map and the nodes' records. It waits until etcd answers."""
    etcd, has_warned = Etcd(Client(location), location.name), False
    while True:
        try:
            keys = {key: value for key, (value, _) in etcd.get(MAP, exact=True).items()}
            return keys | {NODES + node: value for node, value in etcd.scan(NODES)}
        except EtcdError as error:
            if not has_warned:
                log.warning("waiting for etcd, to upgrade the data directory: %s", error)
            has_warned = True
            time.sleep(CALL_TIMEOUT_S)


def upgrade(etcd: Etcd) -> None:
    """Every node calls it at its start, since old nodes may retire more until the last is gone.
    Raises EtcdError."""
    found = etcd.get(MAP, IMPORTED, exact=True)
    count = b"%d" % etcd.count(RETIRED)
    if count != found.get(IMPORTED, (b"0", 0))[0]:
        _import_retirements(etcd)
        etcd.commit(Change(put={IMPORTED: count}))
    if MAP in found and (snapshot := etcd.snapshot()).map is None:
        try:
            new = _converted(found[MAP][0], dict(etcd.scan(NODES)), dict(etcd.scan(DRAIN)))
        except (zlib.error, DecodeError, ValueError) as error:
            log.warning("founding the store anew, since its earlier map is damaged: %s", error)
            return
        if etcd.commit(publish(snapshot, new)):
            log.info("map %d: taken over from an earlier release", new.version)


def _import_retirements(etcd: Etcd) -> None:
    entries, etcd_log = [], EtcdLog(etcd)
    for name, _ in etcd.scan(RETIRED):
        with suppress(ValueError):
            if len(generation := bytes.fromhex(name)) == ID_BYTES:
                entries.append(retirement(generation))
    while not etcd_log.append(entries):
        pass


def _converted(
    packed: bytes, records: Mapping[str, bytes], drains: Mapping[str, bytes]
) -> StoreMap:
    old, rng = msgpack.decode(zlib.decompress(packed), type=_OldMap), SystemRandom()

    def volume(address: str) -> Volume:
        record = json.decode(records.get(address, b"{}"), type=_OldRecord)
        return Volume(address, address, record.capacity_bytes, record.keeps_blocks)

    unheard = [address for address, value in drains.items() if value == UNHEARD]
    absent = {*unheard, *(set(old.lost) - drains.keys())} - set(old.nodes)
    return StoreMap(
        MapId(rng.getrandbits(64), old.version + 1, rng.getrandbits(32)),
        tuple(map(volume, old.nodes)),
        old.owners,
        old.since,
        absent=tuple(map(volume, sorted(absent))),
        drained=tuple(map(volume, sorted(drains))),
        first_level=LEVEL,
    )
