"""Stops a command that has been given only a part of a fixed list."""

from collections.abc import Sequence

from kvpact.cli.arguments import UnconfirmedError
from kvpact.net.query import ask_nodes
from kvpact.protocol.queries import AskWiped, Wiped
from kvpact.store_option.locator import FixedStore


def check_whole(
    store: FixedStore, store_id: bytes, entry: bytes, asked: Sequence[str]
) -> dict[str, Wiped]:
    """Raises UnconfirmedError if any of the `asked` nodes knows of nodes beyond the list.
    Returns the answers of those that have said that they do not."""
    answers = ask_nodes(asked, AskWiped(1, entry, store.nodes), greeting=store_id)
    for node, answer in zip(asked, answers, strict=True):
        if isinstance(answer, Wiped) and answer.is_of_another_list:
            both = ",".join(sorted({*store.nodes, *answer.other_list}))
            raise UnconfirmedError(
                f"replicas call {node} by another list, whose other nodes would hear nothing; "
                "give --store exactly as they have it"
                + (f", or with the nodes of both: {both}" if answer.other_list else "")
            )
    return {n: each for n, each in zip(asked, answers, strict=True) if isinstance(each, Wiped)}
