"""Stops a command that has been given only a part of a fixed list."""

from collections.abc import Collection, Sequence

from kvpact.cli.arguments import UnconfirmedError, say
from kvpact.net.query import ask_nodes
from kvpact.protocol.queries import AskStats, AskWiped, NodeStats, Wiped
from kvpact.store_option.locator import FixedStore, Store


def check_whole(
    store: FixedStore, store_id: bytes, entry: bytes, asked: Sequence[str], gives_up: bool = False
) -> dict[str, Wiped]:
    """Raises UnconfirmedError if any of the `asked` nodes knows of nodes beyond the list.
    Returns the answers of those that have said that they do not."""
    answers = ask_nodes(asked, AskWiped(1, entry, store.nodes, gives_up), greeting=store_id)
    for node, answer in zip(asked, answers, strict=True):
        if isinstance(answer, Wiped) and answer.is_of_another_list:
            both = ",".join(sorted({*store.nodes, *answer.other_list}))
            raise UnconfirmedError(
                f"replicas call {node} by another list, whose other nodes would hear nothing; "
                "give --store exactly as they have it"
                + (f", or with the nodes of both: {both}" if answer.other_list else "")
            )
    return {n: each for n, each in zip(asked, answers, strict=True) if isinstance(each, Wiped)}


def check_gone(store: Store, is_given: bool) -> None:
    if is_given and not isinstance(store, FixedStore):
        raise ValueError("--gone is for a fixed list; a store in etcd has `kvpact drain --gone`")


def warn_of_running(given_up: Collection[str]) -> None:
    """It is no error, since they may be those of another store that has lent this one a node."""
    nodes = sorted(given_up)
    for node, stats in zip(nodes, ask_nodes(nodes, AskStats(0)), strict=True):
        if isinstance(stats, NodeStats) and (stats.blocks or stats.disk_blocks):
            say(
                f"kvpact: {node} still runs, and has blocks that this ban does not reach. Unless "
                "it is another store's, stop it and destroy its files"
            )


def check_none_left_out(left_out: Collection[Sequence[str]], flags: str = "") -> None:
    """Raises UnconfirmedError if a ban has missed the nodes of an earlier list."""
    if not left_out:
        return
    nodes = ",".join(sorted({node for lacked in left_out for node in lacked}))
    raise UnconfirmedError(
        f"replicas once used another list, and its other nodes ({nodes or 'unknown'}) have heard "
        f"nothing. Run this again{flags}: "
        + "add them to --store, or " * bool(nodes)
        + "give --gone if none will return to this store with its blocks"
    )
