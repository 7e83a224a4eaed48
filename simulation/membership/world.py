"""A store, its clients, and the checks on what they are served."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from math import inf
from random import Random
from types import SimpleNamespace

from kvpact.identity import generation_id
from kvpact.membership import succession
from kvpact.membership.etcd import Etcd
from kvpact.membership.lease import Applicant
from kvpact.membership.registry import DRAIN, LAST_RETIRED, NODES, UNHEARD, Change, retire
from kvpact.membership.timing import LEASE_OVER_S
from kvpact.wire.store_messages import NEEDS_LEASE, dated
from simulation.checks import Violation
from simulation.clock import Clock
from simulation.membership.etcd import Server
from simulation.membership.node import NAME, UNIX_S, Node
from simulation.membership.placed import PlacedKeys

BLOCKS = 24
TRAFFIC_GAP_S = 0.04


@dataclass
class Written:
    begun_s: float
    reported_s: float


class World:
    protocol = 1  # of new nodes

    def __init__(self, seed, trace=None):
        self.clock = Clock(seed, trace)
        self.rng, self.etcd, self.counts = self.clock.rng, Server(self.clock), Counter()
        self.etcd.shows_process = seed % 2 == 0
        self.operator = self._direct()
        self.blocks = [self.rng.randbytes(16) for _ in range(BLOCKS)]
        self.nodes, self.maps = [], []
        self.races_until_s = self._held_until_s = 0.0
        self.rejects_until_s = 0.0  # a firewall refuses connections to living nodes too
        self.generation, self.retired_s = 0, {}
        self.skew_s = 0.0  # of the clients' clocks
        self._history = defaultdict(list)
        self.notes, self.notes_are_current = defaultdict(list), False  # memories, by address
        self._note_rng = Random(f"notes {seed}")
        self.copy_rng, self.piece_s = Random(f"copies {seed}"), 0.001  # each way, at most
        self.drops_given = True  # a node whose blocks date from release 0.5 does not
        self.write_chance, self.eviction_chance, self.verdict_s = 0.4, 0.0, 0.0
        self.placed = PlacedKeys(self, seed)
        for _ in range(self.rng.randint(2, 5)):
            self.join()

    def _direct(self):
        gateway = SimpleNamespace(call=lambda path, request, _: self.etcd.call(path, request))
        return Etcd(gateway, NAME, lambda: self.clock.now)

    def snapshot(self):
        return self.operator.snapshot()

    def living(self):
        return [node for node in self.nodes if node.alive]

    def refuses(self, address):
        nodes = [node for node in self.nodes if node.address == address]
        gone = nodes[-1].machine_is_up and not any(node.alive for node in nodes)
        return gone or self.clock.now < self.rejects_until_s

    def join(self, address=None):
        """With an `address`, another machine claims it."""
        number, capacity = len(self.nodes), self.rng.choice([1, 1, 2])
        applicant = Applicant(
            address or f"n{number}", f"s{number}", capacity, protocol=self.protocol, shm_id="host"
        )
        self.nodes.append(Node(self, applicant, note=self._any_note(applicant.address)))

    def start(self, node, with_blocks):
        """Only the last process at a socket has a successor."""
        same = [other for other in self.nodes if other.applicant == node.applicant]
        if same[-1] is node and not node.alive:
            found = (node.directory, None) if with_blocks else (None, self._any_note(node.address))
            self.nodes.append(Node(self, node.applicant, *found))

    def stand_in(self, node, container, keeps_blocks):
        """It has the node's socket but another /dev/shm. Its note is from a copy of any earlier
        directory, or else from any earlier process that had none."""
        applicant = node.applicant._replace(shm_id=container, keeps_blocks=keeps_blocks)
        notes = [
            other.directory.memory
            for other in self.nodes
            if (other.address, other.applicant.keeps_blocks) == (node.address, keeps_blocks)
        ]
        self.nodes.append(Node(self, applicant, note=self.rng.choice(notes or [None])))

    def return_to(self, node):
        """An earlier process's directory resumes: its successors could not see its witness."""
        if not any(other.applicant == node.applicant for other in self.living()):
            self.nodes.append(Node(self, node.applicant, node.directory))

    def _any_note(self, address):
        """A cache directory may be shared, or out of date."""
        notes = self.notes[address]
        if notes and not self.notes_are_current and self._note_rng.random() < 0.5:
            return self._note_rng.choice(notes)
        return notes[-1] if notes else None

    def restart(self, node, down_s, with_blocks):
        node.alive = False
        self.clock.after(down_s, self.start, node, with_blocks)

    def drain(self, node, gone=True):
        self.operator.commit(Change(put={DRAIN + node.address: b"" if gone else UNHEARD}))

    def give_up_on_departed(self):
        """As `kvpact drain --gone` does, if plain keys wait for nodes that have no process."""
        snapshot, arenas = self.snapshot(), {node.directory.arena_id for node in self.living()}
        if succession.awaited(snapshot) and not any(
            node.arena_id in arenas for node in snapshot.map.departed
        ):
            self.counts["given up"] += 1
            self.operator.commit(succession.give_up_on_departed(snapshot, self.rng))

    def retire(self):
        change = retire(self.snapshot(), generation_id(str(self.generation)), b"")
        if self.generation % 2:  # as releases up to 0.3 do, so that nodes read the whole list
            change = Change(put={**change.put, LAST_RETIRED: b""})
        self.operator.commit(change)
        self.retired_s[self.generation] = self.clock.now + LEASE_OVER_S
        self.generation += 1

    def restore(self, backup, down_s):
        self.etcd.down_until_s = self.clock.now + down_s
        self.etcd.restore(backup)
        self.operator = self._direct()

    def race(self, request):
        """An aimed fault: evictions are held on their way while the victim gets through again.
        Returns how long this request is held."""
        now, steps = self.clock.now, request.get("success", ())
        if now > self.races_until_s or len(steps) < 2:
            return 0
        deleted = tuple(step.get("request_delete_range", {}).get("key") for step in steps)
        victims = [
            n for n in self.living() if f"/kvpact/{NAME}/{NODES}{n.address}".encode() in deleted
        ]
        if victims and self._held_until_s < now and self.clock.chance(0.6):
            self.counts["race"] += 1
            self._held_until_s = now + self.rng.uniform(0, 3)
            for victim in victims:
                victim.slow_until_s = victim.cut_until_s = victim.stale_until_s = 0.0
        return max(0, self._held_until_s - now) if victims else 0

    def traffic(self, until_s, writes):
        """Some clients have the current map, and some any older one."""
        rng, current = self.rng, self.snapshot().map
        if current and [current] != self.maps[-1:]:
            self.maps.append(current)
            self.counts["maps"] += 1
            self.clock.note("map", current.version, current.era[:4], current.shares())
        self._check_one_owner()
        self.placed.traffic(writes)
        for block in rng.sample(self.blocks, 4) if self.maps else ():
            if node := self._owner(rng.choice([self.maps[-1], rng.choice(self.maps)]), block):
                action = (
                    self.write if writes and self.clock.chance(self.write_chance) else self.read
                )
                if self.copy_rng.random() < self.eviction_chance:
                    action = self.evict
                elif action == self.write and self.verdict_s:
                    action = self.write_slowly
                node.soon(rng.random() / 100, action, node, block, self.clock.now)
        if self.clock.now < until_s:
            self.clock.after(TRAFFIC_GAP_S, self.traffic, until_s, writes)

    def write(self, node, block, begun_s):
        """A block's id covers its generation, as in an executor."""
        if name := self._name(node, block, self.generation, begun_s):
            written = node.directory.blocks[name] = Written(begun_s, self.clock.now)
            self._history[block, self.generation].append(written)
            self.counts["stored"] += 1
        return bool(name)

    def write_slowly(self, node, block, begun_s):
        """Its ranks may agree that it has failed. The node hears of that later, or never."""
        name, rng, directory = (
            self._name(node, block, self.generation, begun_s),
            self.copy_rng,
            node.directory,
        )
        if not name or name in directory.in_doubt:
            return
        agreed_s, is_stored = self.verdict_s * rng.random() ** 4, rng.random() < 0.8
        written = directory.in_doubt[name] = Written(begun_s, self.clock.now + agreed_s)
        if is_stored:
            self._history[block, self.generation].append(written)
            self.counts["stored"] += 1

        def settle():
            del directory.in_doubt[name]
            if self.eviction_chance and rng.random() < 0.05:  # its room was needed first
                directory.blocks.pop(name)
            elif is_stored:
                directory.blocks[name] = written

        self.clock.after(agreed_s + self.verdict_s * rng.random() ** 4, settle)

    def evict(self, node, block, begun_s):
        if (name := self._name(node, block, self.generation, begun_s)) in node.directory.blocks:
            node.directory.blocks.pop(name)

    def read(self, node, block, begun_s, generation=None):
        generation = self.rng.randint(0, self.generation) if generation is None else generation
        name = self._name(node, block, generation, begun_s)
        if name in node.directory.in_doubt or not (served := node.directory.blocks.get(name)):
            return False
        for other in self._history[block, generation]:
            if served.reported_s < other.begun_s and other.reported_s < begun_s:
                raise Violation("one write", f"{node.address} served a replaced write")
        if begun_s > self.retired_s.get(generation, inf):
            raise Violation("retired", f"{node.address} served generation {generation}")
        self.counts["hit"] += 1
        return True

    def everywhere(self, action, *args):
        """Whether the action succeeds now for every block, by the current map."""
        store_map = self.snapshot().map
        owners = [(self._owner(store_map, block), block) for block in self.blocks]
        return all(node and action(node, block, self.clock.now, *args) for node, block in owners)

    def _name(self, node, block, generation, begun_s):
        if generation_id(str(generation)) in node.directory.retired:
            return b""
        return node.fence.names([block[:-1] + bytes([generation])], self._dated(begun_s))[0]

    def _dated(self, at_s):
        return dated(UNIX_S + at_s + self.skew_s)

    def address_of(self, store_map, block):
        index = int.from_bytes(block, "little") % len(store_map.owners)
        return store_map.nodes[store_map.owners[index]]

    def _owner(self, store_map, block):
        """Any process that has the address, as a client's link may be an old one."""
        address = self.address_of(store_map, block)
        return self.rng.choice([n for n in self.living() if n.address == address] or [None])

    def _check_one_owner(self):
        nodes = self.living()
        # A node's own clock must be enough, unless it has stood still.
        dates = {n: self._dated(self.clock.now) if n.was_frozen else NEEDS_LEASE for n in nodes}
        for names in zip(
            *(node.fence.names(self.blocks, dates[node]) for node in nodes), strict=True
        ):
            if len(names) - names.count(b"") > 1:
                owners = [node.address for node, name in zip(nodes, names, strict=True) if name]
                raise Violation("one owner", f"{owners} serve one block at {self.clock.now:.2f}")
