"""Adds an entry to the log of a store of nodes, and waits for them to overwrite what it names."""

import time
from collections.abc import Container, Sequence
from typing import NamedTuple

from kvpact.backends.placement import FixedList
from kvpact.cli.lists import check_whole, warn_of_running
from kvpact.cluster.map.storemap import names
from kvpact.cluster.operator.admin import Admin, described
from kvpact.cluster.operator.confirmations import who_must_confirm
from kvpact.net.query import ask_nodes
from kvpact.protocol.messages import Answer, Revoke
from kvpact.protocol.queries import (
    AskStats,
    AskTenants,
    AskWiped,
    HeldTenant,
    NodeStats,
    Tenants,
    Wiped,
)
from kvpact.protocol.revocations import store_id
from kvpact.store_option.locator import EtcdStore, FixedStore
from kvpact.timing import HEARTBEAT_S, VERDICT_S

TIMEOUT_S = 5.0


class Outcome(NamedTuple):
    store_id: bytes
    confirmed: list[str]  # the addresses of the nodes that have saved the entry
    unconfirmed: list[ConnectionError]
    drained: Sequence[str] = ()  # nodes that have left the store, with their files
    may_be_a_part: bool = False  # of a fixed list, since no node has been called by a replica
    left_out: Sequence[Sequence[str]] = ()  # nodes of earlier lists, as in `Wiped`

    def only_of(self, told: Container[str]) -> "Outcome":
        """For an entry that is numbered after what these nodes had told. Any other may have a later
        number, and then ignores the entry although it saves it."""
        why = "it did not say what it had before"
        unsure = [ConnectionError(f"{node}: {why}") for node in self.confirmed if node not in told]
        sure = [node for node in self.confirmed if node in told]
        return self._replace(confirmed=sure, unconfirmed=self.unconfirmed + unsure)


def ask_about(store: FixedStore | EtcdStore, tenant: bytes) -> dict[str, HeldTenant]:
    """What each node in reach knows of it."""
    if isinstance(store, FixedStore):
        nodes, greeting = list(store.nodes), b""
    else:
        volumes = who_must_confirm((admin := Admin(store)).snapshot())
        nodes, greeting = [volume.address for volume in volumes], admin.store_id
    answers = ask_nodes(nodes, AskTenants(1, tenant, 1), None, TIMEOUT_S, greeting)
    return {
        node: next((held for held in answer.tenants if held.tenant == tenant), HeldTenant(tenant))
        for node, answer in zip(nodes, answers, strict=True)
        if isinstance(answer, Tenants)
    }


def add_entry(store: FixedStore | EtcdStore, entry: bytes, gives_up: bool = False) -> Outcome:
    """`gives_up` is as in `AskWiped`."""
    if isinstance(store, FixedStore):
        return _add_in_list(store, entry, gives_up)
    unconfirmed = (admin := Admin(store)).revoke(entry)
    volumes = who_must_confirm(snapshot := admin.snapshot())
    silent = {str(error).partition(": ")[0] for error in unconfirmed}
    confirmed = [volume.address for volume in volumes if described(volume) not in silent]
    drained = snapshot.map.drained if snapshot.map else ()
    left = [described(volume) for volume in drained if volume.name not in names(volumes)]
    return Outcome(admin.store_id, confirmed, unconfirmed, left)


def await_wipes(
    outcome: Outcome, entry: bytes, patience_s: float, gives_up_drives: bool = False
) -> list[ConnectionError]:
    """Returns why some of the nodes that confirmed the entry have not overwritten its writes. It
    gives up on one that has got no further for `patience_s`."""
    question = AskWiped(1, entry, gives_up_drives=gives_up_drives)
    seen = dict.fromkeys(outcome.confirmed, (-1, 0.0))  # the most progress, and since when
    failures = []
    while nodes := list(seen):
        answers = ask_nodes(nodes, question, None, TIMEOUT_S, outcome.store_id)
        for node, answer in zip(nodes, answers, strict=True):
            progress, since_s = seen.pop(node)
            if isinstance(answer, ConnectionError):
                failures.append(answer)
            elif not isinstance(answer, Wiped):
                failures.append(ConnectionError(f"{node}: it gave an answer of another kind"))
            elif answer.left_out_drives:
                failures.append(
                    ConnectionError(
                        f"{node}: it runs without its drive {', '.join(answer.left_out_drives)}. "
                        "Give it that --disk again, or destroy the drive's files and run `kvpact "
                        "erase` with --drives-gone"
                    )
                )
            elif not answer.is_done:
                if answer.progress > progress:
                    progress, since_s = answer.progress, time.monotonic()
                if time.monotonic() - since_s < patience_s:
                    seen[node] = progress, since_s
                else:
                    why = answer.trouble or "it is still syncing its files"
                    failures.append(ConnectionError(f"{node}: {why}"))
        time.sleep(HEARTBEAT_S * bool(seen))
    return failures


def _add_in_list(store: FixedStore, entry: bytes, gives_up: bool) -> Outcome:
    outcome = Outcome(store_id(FixedList(store.nodes).scope), [], [])
    # First, so that a slip changes nothing.
    before = check_whole(store, outcome.store_id, entry, store.nodes)
    if gives_up:
        warn_of_running(
            {node for each in before.values() for some in each.left_out for node in some}
        )
    answers = ask_nodes(store.nodes, Revoke(1, entry), None, TIMEOUT_S, outcome.store_id)
    for node, answer in zip(store.nodes, answers, strict=True):
        if isinstance(answer, ConnectionError):
            outcome.unconfirmed.append(answer)
        elif not isinstance(answer, Answer) or answer.codes:
            why = f"it could not save the revocation; {_why(node, outcome.store_id)}"
            outcome.unconfirmed.append(ConnectionError(f"{node}: {why}"))
        else:
            outcome.confirmed.append(node)
    nodes = list(outcome.confirmed)
    # Once more, since some may have been silent.
    checked = check_whole(store, outcome.store_id, entry, nodes, gives_up)
    for node, stats in zip(nodes, ask_nodes(nodes, AskStats(0), None, TIMEOUT_S), strict=True):
        trouble = "it has fallen silent"
        if isinstance(stats, NodeStats) and node in checked:
            # It answers without a drive that it cannot open, but a reboot may leave only that one.
            trouble = stats.disk_trouble
        if trouble:
            outcome.confirmed.remove(node)
            outcome.unconfirmed.append(ConnectionError(f"{node}: {trouble}"))
    unknowing = [node for node, wiped in checked.items() if wiped.knows_no_list]
    left_out = [lacked for wiped in checked.values() for lacked in wiped.left_out]
    return outcome._replace(may_be_a_part=len(unknowing) == len(store.nodes), left_out=left_out)


def _why(node: str, greeting: bytes) -> str:
    for wait_s in (0, VERDICT_S):  # a node takes that long to call a write hung
        time.sleep(wait_s)
        (stats,) = ask_nodes([node], AskStats(0), None, TIMEOUT_S, greeting)
        if not (isinstance(stats, NodeStats) and stats.drives):
            break
        if stats.disk_trouble:
            return stats.disk_trouble
    return "see its log"
