"""A host that runs the shipped store node."""

from functools import partial

from kvpact.cli.node_start import start_node
from kvpact.timing import HEARTBEAT_S
from simulation.drive import Drive
from simulation.files import NodeFiles
from simulation.network import Endpoint, Listener, address_of
from simulation.process import Process

LEDGER_CELLS = 1 << 14
NOTICED_S = 1.5  # by when a node has acted on the end of a retention


class NodeHost:
    def __init__(self, network, name, capacity_bytes, durable, drives=0, drive_bytes=0):
        """A `durable` node has a data directory."""
        self.name = self.host = name
        self.address = address_of(name)
        self._new_files = lambda: NodeFiles(
            network.clock.rng,
            capacity_bytes,
            LEDGER_CELLS * durable,
            [Drive(network.clock, f"drive{n}", drive_bytes) for n in range(drives)],
        )
        self.files = self._new_files()
        self._network = network
        self._frame_cost_s = 0.0
        self.rack = ""
        self.start()

    @property
    def drives(self):
        return self.files.drives

    def start(self):
        self.process = process = Process(self._network.clock, self.name)
        self._listener = Listener(self._network, self.name)
        self._endpoint = network = Endpoint(self._network, process)
        files = self.files.open(process, is_listed=True)
        self._node = start_node(network, self._listener, files, self.rack)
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

    # These are for while the node is down.

    def reboot(self):
        """Its uptime starts again, and its files stay."""
        clock = self._network.clock
        self._network.uptimes_s[self.name] = -clock.now + clock.rng.uniform(1, 30)
        self.files.reboot()

    def lose_power(self):
        self.files.lose_power()

    def empty(self):
        """It comes back as a new one, with new drives."""
        self.files = self._new_files()

    def restore(self, backup, is_snapshot=False):
        self.files.restore(backup, is_snapshot)

    def lose_log(self):
        self.files.lose_log()

    # What can be seen of it.

    def back_up(self):
        return self.files.back_up()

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

    @property
    def index(self):
        return self._node.index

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
