"""Makes a server ready for a link's work, or says why it is not safe to use."""

import time
from contextlib import ExitStack
from dataclasses import dataclass

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.handover import Locate, take_slots
from kvpact.backends.valkey.retirements import Retirements
from kvpact.backends.valkey.server import Server
from kvpact.backends.valkey.term import address_may_move, renew_term
from kvpact.backends.valkey.topology import Topology

OLDEST_VERSION = (7, 2)
TURNS_REPLICA = "cluster-allow-replica-migration"
WITNESSES = 2
WITNESS_TIMEOUTS_S = (0.1, 1.0)  # at first, one that is down must not make this server seem down


@dataclass(frozen=True)
class Setup:
    topology: Topology
    process: str  # differs between servers, and after a restart
    started_s: float  # the process, or up to 2 s before
    advice: str
    replaced_s: float | None  # when the cluster last saw another process in this one's place
    may_move: bool  # it stands alone, at an address that could lead to another
    wait_s: float  # until it takes plain keys


def prepare(server: Server, retirements: Retirements, locate: Locate = lambda seen: seen) -> Setup:
    """Check the setup and load the library, which repeats at each call what can change."""
    asked_s, about = time.monotonic(), server.info("server")
    version = about.get("redis_version", "0")
    if tuple(int(part) for part in version.split(".")[:2] if part.isdigit()) < OLDEST_VERSION:
        raise ServerError("it is too old; use Valkey 7.2 or later", final=True)
    topology = server.topology()
    server.load_library()
    server.call("check")
    retirements.exchange(server)
    process, replaced_s, may_move, wait_s = server.process(), None, False, 0.0
    advice = [_eviction_advice(server)]
    if topology.clustered:
        replaced_s = ask_witnesses(server, locate(topology), process)
        take_slots(server, retirements, locate)
        advice.append(_keep_primary(server))
    else:
        may_move = address_may_move(server)
        wait_s = renew_term(server, may_move).wait_s
    started_s, said = asked_s - int(about["uptime_in_seconds"]) - 1, filter(None, advice)
    return Setup(topology, process, started_s, ". It ".join(said), replaced_s, may_move, wait_s)


def ask_witnesses(server: Server, topology: Topology, process: str) -> float | None:
    """Tell the next servers of the cluster who answers here, and hear who did before.

    A process tells all members of itself when it takes its hash slots, so any one can testify.
    But replicas before 0.5 tell only the next two by address, so those are always asked.
    """
    others = topology.addresses.keys() - topology.idle - {topology.myself}
    unheard = sorted(others, key=lambda name: (name < topology.myself, name))
    own = server.address
    by_address = sorted(others, key=lambda n: (topology.addresses[n] < own, topology.addresses[n]))
    needed = {*unheard[:WITNESSES], *by_address[:WITNESSES]}
    unheard.sort(key=lambda name: name not in needed)
    answers: list[float | None] = []
    for timeout_s in WITNESS_TIMEOUTS_S:
        asked, unheard = unheard, []
        for name in asked:
            try:
                with ExitStack() as stack:
                    witness, _ = server.meet(topology, name, timeout_s, stack)
                    witness.load_library()
                    ago_ms = witness.call("witness", topology.myself, process)
                answers.append(time.monotonic() - ago_ms / 1000 if ago_ms >= 0 else None)
            except ServerError as error:
                if not topology.has_stopped(name, error.vacant):
                    unheard.append(name)
                    cause = f"{topology.addresses[name]}: {error}"
            if answers and len(answers) + len(unheard) >= len(needed):
                break
        if answers or not unheard:
            return max((at_s for at_s in answers if at_s is not None), default=None)
    raise ServerError(f"no other server of its cluster can vouch for it; {cause}")


def _keep_primary(server: Server) -> str:
    """Valkey makes a server that loses its last slot a replica of the taker, which wipes the slots'
    labels and has the taker refused. Without replicas, the setting does nothing else."""
    if server.location.user and not server.call("may_configure"):
        return ""
    try:
        if server.ask("CONFIG", "GET", TURNS_REPLICA)[1] != b"no":
            server.ask("CONFIG", "SET", TURNS_REPLICA, "no")
    except (ServerError, IndexError):
        return f"loses its blocks when it is scaled in, unless {TURNS_REPLICA} is no"
    return ""


def _eviction_advice(server: Server) -> str:
    memory = server.info("memory")
    if memory.get("maxmemory") != "0" and memory.get("maxmemory_policy", "").endswith("-lru"):
        return ""
    return "may fill up and stay full; set maxmemory, and maxmemory-policy allkeys-lru"
