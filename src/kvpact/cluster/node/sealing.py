"""A node's use of etcd's seal. The map's editors write it, and nodes that withhold ask it.

It has a thread of its own, since it goes round all of etcd's members, the silent ones too.
"""

import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from kvpact.cluster.etcd.client import Client, EtcdError
from kvpact.cluster.etcd.seal import EtcdSeal
from kvpact.cluster.etcd.store import Etcd
from kvpact.cluster.node.member import Member
from kvpact.cluster.node.rounds import Host, Rounds
from kvpact.cluster.timing import ROUND_S
from kvpact.node.serve.node import Node

LONGEST_GAP_S = 30.0  # between two tries. They begin a round apart
GROWTH = 1.3
SPREAD_S_A_NODE = 0.05  # a whole fleet may have rebooted, and a question costs etcd some CPU


class Sealing:
    def __init__(
        self, node: Node, store_id: bytes, member: Member, rounds: Rounds, host: Host
    ) -> None:
        self._logs, self._quarantine, self._store_id = node.logs, node.context.quarantine, store_id
        self._member, self._rounds, self._host = member, rounds, host

    def run(self, new_client: Callable[[], Client], name: str) -> NoReturn:
        while True:
            if self._is_writer():
                self._keep_trying(self._write, self._is_writer, new_client(), name)
            elif self._is_asker():
                if current := self._host.on_loop(self._member.view).map:
                    time.sleep(random.uniform(0, SPREAD_S_A_NODE * len(current.members)))
                self._keep_trying(self._ask, self._is_asker, new_client(), name)
            time.sleep(ROUND_S)

    def _is_writer(self) -> bool:
        return self._rounds.edits and self._quarantine.is_whole(self._store_id)

    def _is_asker(self) -> bool:
        """An editor with no old write asks too, or no node might be left to write the seal anew."""
        is_wanted = self._quarantine.may_withhold(self._store_id) or self._rounds.edits
        return is_wanted and not (self._quarantine.is_whole(self._store_id) or self._member.trouble)

    def _keep_trying(
        self, step: Callable[[EtcdSeal], None], goes_on: Callable[[], bool], to: Client, name: str
    ) -> None:
        seal, gap_s = EtcdSeal(Etcd(to, name), to.ask_process), ROUND_S
        while goes_on():
            with suppress(EtcdError):  # after which the client has moved on
                step(seal)
                to.move_on()
            time.sleep(gap_s)
            gap_s = min(GROWTH * gap_s, LONGEST_GAP_S)

    def _write(self, seal: EtcdSeal) -> None:
        if current := self._host.on_loop(self._member.view).map:
            seal.write(current.id.origin, partial(self._host.on_loop, self._shown_sum))

    def _shown_sum(self) -> bytes | None:
        """The node may have been vouched for by entries that its log does not show yet."""
        return None if self._logs.has_unsaved_bans(self._store_id) else self._member.log.sum

    def _ask(self, seal: EtcdSeal) -> None:
        view = self._host.on_loop(self._member.view)
        if view.map and seal.vouches_for(view.map.id.origin, view.log_sum):
            self._host.on_loop(partial(self._quarantine.vouch, self._store_id))
