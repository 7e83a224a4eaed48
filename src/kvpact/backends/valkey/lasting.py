"""Waits until what a server has been told would outlast its crash, or a failover."""

import time
from math import inf

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.server import Server
from kvpact.net.address import join_address

POLL_S, LONGEST_POLL_S = 0.05, 0.5  # Valkey's shortest `timeout` is 1 s
PATIENCE_S = 10  # for the append-only file, and for replicas
SNAPSHOT_PATIENCE_S = 1800
SYNC_GAP_S = 1.0  # with `appendfsync everysec`


def make_lasting(server: Server) -> None:
    """Raises ServerError. A server that surely has no file starts empty, and writes none."""
    appends = _appends(server)
    if not appends:
        _renew_snapshot(server)
    appending_replicas = _follow_up_replicas(server)
    if appends or appending_replicas:
        _await_syncs(server, int(appends), appending_replicas)


def _appends(server: Server) -> bool:
    return server.info("persistence")["aof_enabled"] == "1"


def _await_syncs(server: Server, own: int, replicas: int) -> None:
    server.write_something()  # WAITAOF waits only for what its own connection has written
    for _ in range(PATIENCE_S):
        synced, synced_replicas = server.ask("WAITAOF", own, replicas, 1000)
        if synced >= own and synced_replicas >= replicas:
            return _outwait_sync(server) if own else None
    whose = "its" if synced < own else "a replica's"
    raise ServerError(f"{whose} append-only file is not synced, so a crash could undo this")


def _outwait_sync(server: Server) -> None:
    """With `everysec`, WAITAOF answers as soon as no sync is under way, though none has begun since
    the write. One is due within a second, and begins before the server's next answer is sent."""
    due_s, until_s = inf, time.monotonic() + PATIENCE_S
    while (asked_s := time.monotonic()) < until_s:
        states = [server.info("persistence") for _ in range(2)]
        if all(state.get("aof_pending_bio_fsync") == "0" for state in states):
            if asked_s > due_s:
                return
            due_s = min(due_s, time.monotonic() + SYNC_GAP_S)
        time.sleep(POLL_S)
    raise ServerError("its append-only file is not synced, so a crash could undo this")


def _may_have_snapshot(server: Server) -> bool:
    """CONFIG RESETSTAT zeroes the count of saves, and is then the first command to be counted."""
    about = server.info("persistence", "commandstats")
    counts = about["rdb_saves"], about["rdb_last_load_keys_loaded"]
    return counts != ("0", "0") or "cmdstat_config|resetstat" in about


def _renew_snapshot(server: Server) -> None:
    if not _may_have_snapshot(server):
        return
    begun = int(_once_idle(server)["rdb_saves"])  # one that is under way is too old
    while int((files := _once_idle(server))["rdb_saves"]) == begun:
        try:
            server.ask("BGSAVE")
        except ServerError as error:
            if "in progress" not in str(error):
                raise
    if files["rdb_last_bgsave_status"] != "ok":
        raise ServerError("its snapshot failed, so a crash would undo this")


def _once_idle(server: Server) -> dict[str, str]:
    began_s = time.monotonic()
    while (files := server.info("persistence"))["rdb_bgsave_in_progress"] == "1":
        if (waited_s := time.monotonic() - began_s) > SNAPSHOT_PATIENCE_S:
            raise ServerError("its snapshot does not end, so a crash would undo this")
        time.sleep(min(POLL_S + waited_s / 20, LONGEST_POLL_S))
    return files


def _follow_up_replicas(server: Server) -> int:
    """Any may take over and then start from its own file, such as the one that its last full
    synchronisation left. Returns how many have an append-only file instead."""
    wanted, appending = server.info("replication"), 0
    for address in _replicas(server, wanted):
        try:
            with server.dial(address) as replica:
                _await_offset(replica, wanted)
                if _appends(replica):
                    _outwait_sync(replica)
                    appending += 1
                else:
                    _renew_snapshot(replica)
                _follow_up_replicas(replica)
        except ServerError as error:
            cause = f"a failover to one of its replicas could undo this; its replica at {address}"
            raise ServerError(f"{cause}: {error}") from None
    return appending


def _await_offset(replica: Server, wanted: dict[str, str]) -> None:
    until_s = time.monotonic() + PATIENCE_S
    while True:
        state = replica.info("replication")
        is_level = int(state["master_repl_offset"]) >= int(wanted["master_repl_offset"])
        is_its_own = state["role"] != "master" and state["master_replid"] == wanted["master_replid"]
        if is_level and is_its_own:
            return
        if time.monotonic() > until_s:
            raise ServerError("it is cut off or behind")
        time.sleep(POLL_S)


def _replicas(server: Server, state: dict[str, str]) -> list[str]:
    """Their addresses. Only a cluster knows of those that are not connected."""
    if server.is_clustered():
        topology = server.topology()
        members = map(str.split, server.ask("CLUSTER", "NODES").decode().splitlines())
        names = {member[0] for member in members if member[3] == topology.myself}
        return [address for name, address in topology.addresses.items() if name in names]
    lines = (state.get(f"slave{n}", "") for n in range(int(state["connected_slaves"])))
    found = [dict(field.split("=") for field in line.split(",")) for line in lines if line]
    # A backup by `valkey-cli --rdb` is listed too, with no port.
    return [join_address(each["ip"], int(each["port"])) for each in found if each["port"] != "0"]
