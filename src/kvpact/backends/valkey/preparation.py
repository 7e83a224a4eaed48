"""Makes a server ready for a link's work, or says why it cannot be used."""

from dataclasses import dataclass
from functools import partial

from kvpact.backends.valkey import log
from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.restarts import hear_from_members
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.topology import Topology
from kvpact.migrations.valkey import labels

OLDEST_VERSION = (7, 2)


@dataclass(frozen=True)
class Setup:
    topology: Topology
    process: str  # differs between servers, and after a restart
    advice: str = ""
    log_began_s: int = 0  # by the server's clock


def prepare(server: Server) -> Setup:
    about = server.info("server")
    version = about.get("redis_version", "0")
    if tuple(int(part) for part in version.split(".")[:2] if part.isdigit()) < OLDEST_VERSION:
        raise ServerError("it is too old; use Valkey 7.2 or later", final=True)
    topology = server.topology()
    if topology.myself in topology.idle:  # a replica is good only for finding the primaries
        return Setup(topology, about["run_id"])
    server.load_library()
    server.call("check", "first")
    log.bring(server, labels.unmarked_retirements(server, server.location.seeds))
    log.catch_up(server)
    hear_from_members(server, topology)
    left_out = {topology.myself, *topology.idle}
    others = {name: address for name, address in topology.addresses.items() if name not in left_out}
    cluster = labels.Cluster(topology.myself, others) if topology.clustered else None
    opened = labels.open_blocks(server, cluster, partial(log.add, server))
    advice = [opened, _eviction_advice(server)]
    began_s = server.call("began")
    return Setup(topology, about["run_id"], ". It ".join(filter(None, advice)), began_s)


def _eviction_advice(server: Server) -> str:
    memory = server.info("memory")
    if memory.get("maxmemory") != "0" and memory.get("maxmemory_policy", "").endswith("-lru"):
        return ""
    return "may fill up and stay full; set maxmemory, and maxmemory-policy allkeys-lru"
