"""A host that runs the shipped store node."""

from copy import deepcopy
from functools import partial

from kvpact.keys.identity import ID_BYTES
from kvpact.node.index.index import Index
from kvpact.node.serve.node import Node
from kvpact.node.volume.ledger import CELL_BYTES, LEDGER_WORDS, Ledger
from kvpact.node.volume.notes import FORKS, VERDICTS
from kvpact.node.volume.timer import Timer
from kvpact.node.volume.volume import NoVolume
from kvpact.timing import HEARTBEAT_S
from simulation.drive import Drive, disks_of
from simulation.network import Endpoint, Listener, address_of
from simulation.process import Process, new_region

LEDGER_CELLS = 1 << 14
NOTICED_S = 1.5  # by when a node has acted on the end of a retention


class Notes(dict):
    has_run_here = True

    def read_note(self, name):
        return self.get(name, b"")

    try_to_write = write_soon = dict.__setitem__

    def flush(self):
        pass


class NodeHost:
    def __init__(self, network, name, capacity_bytes, durable, drives=0, drive_bytes=0):
        """A `durable` node keeps its blocks and its ledger in memory that outlives the process.
        Any node keeps its log, as a listed one does in the cache folder."""
        self.name = self.host = name
        self.address = address_of(name)
        self._new_drives = lambda: [
            Drive(network.clock, f"drive{n}", drive_bytes) for n in range(drives)
        ]
        self.drives = self._new_drives()
        self._network = network
        self._capacity_bytes = capacity_bytes
        self._region = new_region(capacity_bytes)
        self._frame_cost_s = 0.0
        self._ledger = None
        self.rack = ""
        self._notes, self._boots = Notes(), 1
        self._volume = NoVolume(network.clock.rng.randbytes(ID_BYTES))
        if durable:
            sizes = LEDGER_CELLS * (1 + CELL_BYTES), 8 * LEDGER_WORDS
            self._ledger = [new_region(size).view for size in sizes]
        self.start()

    def start(self):
        self.process = process = Process(self._network.clock, self.name)
        self._listener = Listener(self._network, self.name)
        network, index = Endpoint(self._network, process), self._open_index()
        if self._ledger is None:
            self._volume.abstentions = []
            if not self.drives:
                self._volume.id = network.rng.randbytes(ID_BYTES)
        kept = {"volume": self._volume, "disks": disks_of(self.drives, self._volume.id, process)}
        if self._ledger or self.drives:
            kept["timer"] = Timer(network, self._notes, str(self._boots))
        self._endpoint = network
        self._node = Node(network, self._listener, self._region, index, network.clock, **kept)
        self._node.rack = self.rack
        for name, own in {FORKS: self._node.fork_points, VERDICTS: self._node.entrusted}.items():
            if self._ledger or self.drives:
                own.keep(self._notes.read_note(name), partial(self._notes.try_to_write, name))
        process.turn, process.frame_cost_s = partial(self._turn, network), self._frame_cost_s
        process.rouse()

    def _turn(self, network):
        """With what the real node's main loop measures."""
        self._node.stalls.look(network.clock(), HEARTBEAT_S)
        self._node.trials.wanted_cores = float(self.process.wants_more_cpu)
        self._node.context.has_read(everything=not self.process.has_unread)
        return self._node.turn()

    def put_in(self, rack):
        """While the node is down, or has yet to be called."""
        self.rack = self._node.rack = rack

    def limit(self, frames_per_s):
        """Give it a core that can read only so many frames."""
        self._frame_cost_s = self.process.frame_cost_s = 1 / frames_per_s

    def crash(self):
        self.process.kill()
        self._listener.close()
        for drive in self.drives:
            drive.interrupt()

    def reboot(self):
        """While the node is down. Its uptime starts again, and its files stay."""
        clock, self._boots = self._network.clock, self._boots + 1
        self._network.uptimes_s[self.name] = -clock.now + clock.rng.uniform(1, 30)

    def lose_power(self):
        """While the node is down. Its data directory is in memory, so only its drives are left."""
        self._boots += 1
        for drive in self.drives:
            drive.lose_unsynced()
        self._region, self._volume.abstentions = new_region(self._capacity_bytes), []
        self._ledger = self._ledger and [new_region(len(view)).view for view in self._ledger]
        if self.drives:
            self.lose_log()

    def empty(self):
        """While the node is down. It comes back as a new one, with new drives."""
        self.lose_power()
        self._volume = NoVolume(self._network.clock.rng.randbytes(ID_BYTES))
        self._notes.clear()
        self.drives = self._new_drives()

    def back_up(self):
        """All that outlives the process, but for the drives, as it is now."""
        return [bytes(view) for view in self._files()], deepcopy(self._volume)

    def restore(self, backup):
        """While the node is down."""
        contents, self._volume = backup
        for view, content in zip(self._files(), contents, strict=True):
            view[:] = content

    def lose_log(self):
        """While the node is down."""
        self._volume.logs.clear()

    def stats(self):
        return self._node.stats()

    def links_from(self, nodes):
        """How many of its clients are these."""
        processes = {node.process for node in nodes}
        return sum(client.link.other.process in processes for client in self._node.context.clients)

    def staged(self):
        """The writes that await a verdict, in groups that have one offload's tag."""
        stagings = self._node.index._by_tag.values()
        return [writes for staging in stagings for writes in staging.distinct_writes()]

    def knows_quota(self, tenant):
        return tenant in self._node.index.published.revoked.quotas

    def holdings(self, tenant):
        """By tier: the sizes of the tenant's blocks, each with whether it was retained lately, and
        its pair."""
        index, tier = self._node.index, self._node.context.tier
        lately_s = index.clock_s - NOTICED_S
        segments = [s for some in index.published.scan() for s in some if s.origin.tenant == tenant]
        entries = [e for some in (tier.scan() if tier else ()) for e in some if e.tenant == tenant]
        pinned = {stamp for s in segments if s.retained_s > lately_s for stamp in s.stamps}
        return {
            "memory": [(s.total_bytes, s.retained_s > lately_s, s.origin.pair) for s in segments],
            "drives": [
                (e.size, e.retained_s > lately_s or e.stamp in pinned, e.pair) for e in entries
            ],
        }

    def _files(self):
        return [self._region.view, *self._ledger] if self._ledger else []

    def _open_index(self):
        if self._ledger is None:
            return Index(self._capacity_bytes)
        cells, seal = self._ledger
        ledger = Ledger(cells, seal.cast("Q"))
        index = Index(self._capacity_bytes, ledger)
        index.restore(ledger.load())
        return index
