"""A successor's first view of the store may lack a node that its predecessor owed a verdict."""

from array import array
from types import SimpleNamespace

from kvpact import codes
from kvpact.backends.base import Task
from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.ipc.table import Table
from kvpact.wire.store_messages import Offload, Part

STORED = codes.whole(codes.STORED) * 2


class Nodes:
    def __init__(self, members, by_id):
        self.members, self.told = members, []
        self.in_use = {node: SimpleNamespace(linked=True) for node in members}
        self.backend = SimpleNamespace(settles_by_id=by_id, owners=members, places=lambda _: [0, 1])
        self.backend.maps = None if by_id else SimpleNamespace(is_behind=True, id=b"1")

    def take_back(self, task):
        self.told = [each for each in self.told if each[1] is not task]

    def settle(self, node, task, verdict):
        if node in self.members:
            assert verdict in (STORED, codes.whole(codes.WITHDRAWN) * 2)
            self.told.append((node, task))


def successor(by_id):
    """Its predecessor wrote to `kept` and `lacking`, and it knows only the first."""
    memory, loop = memoryview(bytearray(1 << 16)), SimpleNamespace(now=0.0)
    first = Verdicts(Table(memory), Nodes(["kept", "lacking"], by_id), loop, print)
    offload, none = Offload(b"t" * 16, bytes(16), 2, 1, 1), array("Q")
    task = Task(0, Part(0, 0, 1), bytes(32), none, (), offload, bytearray(2), none)
    task.nodes = {"kept": [0], "lacking": [1]}
    assert first.enter(task)
    first.give(task, STORED)
    verdicts = Verdicts(Table(memory), nodes := Nodes(["kept"], by_id), loop, print)
    verdicts.tick()
    return verdicts, nodes


def test_a_verdict_waits_for_the_map_that_the_predecessor_had():
    verdicts, nodes = successor(by_id=False)
    verdicts.acknowledged(*nodes.told.pop())
    assert verdicts.owed
    nodes.members.append("lacking")
    nodes.backend.maps = SimpleNamespace(is_behind=False, id=b"2")
    verdicts.tick()
    assert "lacking" in dict(nodes.told)
    for node, task in nodes.told:
        verdicts.acknowledged(node, task)
    assert verdicts.idle and not verdicts.owed


def test_a_verdict_that_names_its_blocks_follows_them_to_their_new_server():
    _, nodes = successor(by_id=True)
    [(node, task)] = nodes.told
    assert list(task.nodes[node]) == [0, 1]


def test_a_withdrawal_goes_to_the_new_owner_if_the_map_changes_before_it_is_acknowledged():
    nodes, loop = Nodes(["old"], by_id=False), SimpleNamespace(now=0.0)
    nodes.backend.maps.is_behind = False
    verdicts = Verdicts(Table(memoryview(bytearray(1 << 16))), nodes, loop, print)
    verdicts.prepare_withdrawal(b"t" * 16, bytes(32), placed=False)
    verdicts.withdraw(b"t" * 16)
    nodes.members[:], nodes.backend.maps.id = ["new"], b"2"
    verdicts.acknowledged(*nodes.told[0])  # as for a node that has left
    verdicts.tick()
    [(node, task)] = nodes.told
    assert node == "new" and verdicts.owed
    verdicts.acknowledged(node, task)
    assert verdicts.idle and not verdicts.owed
