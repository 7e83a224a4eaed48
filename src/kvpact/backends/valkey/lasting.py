"""Waits until what a server has been told would outlast its crash, or a failover."""

import time

from kvpact.backends.valkey.errors import ServerError
from kvpact.backends.valkey.server import Server

POLL_S = 0.05
PATIENCE_S = 10  # for the append-only file, and for replicas
SNAPSHOT_PATIENCE_S = 1800


def make_lasting(server: Server) -> None:
    """Raises ServerError. A server that has no file starts empty, and is made to write none."""
    files = server.info("persistence", "server")
    if files["aof_enabled"] == "1":
        _await_sync(server)
    elif _has_snapshot(files):
        _take_snapshot(server)
    _await_replicas(server)


def _has_snapshot(about: dict[str, str]) -> bool:
    """CONFIG RESETSTAT zeroes the count of saves, but not the time of the last, which is the
    start's until there has been one. Both times are in whole seconds."""
    started_s = int(about["server_time_usec"]) // 10**6 - int(about["uptime_in_seconds"])
    has_saved = about["rdb_saves"] != "0" or int(about["rdb_last_save_time"]) > started_s + 1
    return has_saved or about["rdb_last_load_keys_loaded"] != "0"


def _await_sync(server: Server) -> None:
    server.write_something()  # WAITAOF waits only for what its own connection has written
    if not any(server.ask("WAITAOF", 1, 0, 1000)[0] for _ in range(PATIENCE_S)):
        raise ServerError("its append-only file is not synced, so a crash could undo this")


def _take_snapshot(server: Server) -> None:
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
    until_s = time.monotonic() + SNAPSHOT_PATIENCE_S
    while (files := server.info("persistence"))["rdb_bgsave_in_progress"] == "1":
        if time.monotonic() > until_s:
            raise ServerError("its snapshot does not end, so a crash would undo this")
        time.sleep(POLL_S)
    return files


def _await_replicas(server: Server) -> None:
    until_s = time.monotonic() + PATIENCE_S
    wanted = int(server.info("replication")["master_repl_offset"])
    while any(offset < wanted for offset in _offsets(server)):
        if time.monotonic() > until_s:
            raise ServerError("one of its replicas is away or behind; a failover could undo this")
        time.sleep(POLL_S)


def _offsets(server: Server) -> list[int]:
    state = server.info("replication")
    count = max(int(state["connected_slaves"]), _replicas_in_cluster(server))
    replicas = (state.get(f"slave{n}", "offset=0") for n in range(count))
    return [int(replica.partition("offset=")[2].partition(",")[0]) for replica in replicas]


def _replicas_in_cluster(server: Server) -> int:
    """Connected or not. A lone server knows only those that are."""
    if not (topology := server.topology()).clustered:
        return 0
    members = server.ask("CLUSTER", "NODES").decode().splitlines()
    return sum(member.split()[3] == topology.myself for member in members)
