"""A rank's very first read obeys the bans that its nodes got under another list."""

import pytest
from msgspec import msgpack

from kvpact import Kind
from kvpact.keys.identity import tenant_id
from kvpact.protocol.messages import PURPOSE, Revoke
from kvpact.protocol.revocations import MAX_ERA, erasure, store_id
from simulation.clock import Clock
from simulation.files import NodeFiles
from simulation.network import Endpoint
from simulation.node import LEDGER_CELLS
from simulation.process import Process
from simulation.world import Setup, running

BAN = erasure(tenant_id("acme"), MAX_ERA - 1)
AWAY_S = 3.0


class OtherOperator(Process):
    """Of another list, which has only that node in common with the world's."""

    def __init__(self, world, node):
        super().__init__(world.clock, "operator")
        dial = Endpoint(world.network, self).dial
        dial(node.address, PURPOSE, store_id("another list"), self._opened, self.on_close)

    def turn(self):
        return AWAY_S

    def on_frame(self, *_):
        pass

    def on_close(self, _):
        pass

    def _opened(self, link, _):
        link.handler = self
        link.send(msgpack.encode(Revoke(1, BAN)))


class Story:
    def __init__(self, world):
        self.world, self.lent = world, world.nodes[0]
        world.wait_healthy()
        self.keys = world.fresh_keys(24)
        for tenant in ("acme", "other"):
            assert self.hits(Kind.OFFLOAD, tenant) == 24
        self.run(AWAY_S)

    def run(self, seconds):
        self.world.clock.run(self.world.clock.now + seconds)

    def hits(self, kind=Kind.RELOAD, tenant="acme"):
        call = self.world.start(self.world.replicas[0], kind, self.keys, tenant=tenant)
        return sum(self.world.finish(call).first.ok)

    def first_hits_after(self, change):
        """The rank is away meanwhile, and reads in the instant in which it is ready."""
        (rank,), clock = self.world.ranks, self.world.clock
        rank.crash(AWAY_S, silent=False)
        change()
        while not (rank.up and rank.api.stats().ready):
            clock.step()
        return self.hits(Kind.LOOKUP)

    def ban(self):
        OtherOperator(self.world, self.lent)

    def replace(self, files):
        self.lent.crash()
        self.lent.restore(files)
        self.lent.start()

    def empty_files(self):
        return NodeFiles(self.world.clock.rng, self.world.capacity_bytes, LEDGER_CELLS).back_up()


def story_in(seed, drives=0):
    setup = Setup(ranks=1, nodes=3, durable=True, drives=drives, delay_s=0.02)
    setup.tenants = "acme", "other"
    return running(Clock(seed), setup)


@pytest.mark.parametrize("drives", [0, 1])
@pytest.mark.parametrize("seed", range(4))
def test_the_first_read_misses_and_other_tenants_hit(seed, drives):
    with story_in(seed, drives) as world:
        story = Story(world)
        held = [node.stats().blocks for node in world.nodes[1:]]
        assert story.first_hits_after(story.ban) == 0
        world.wait_healthy()
        assert story.hits() == 0 and story.hits(tenant="other") == 24
        assert [node.stats().blocks for node in world.nodes[1:]] == held
        assert story.hits(Kind.OFFLOAD) == story.hits() == 24


def test_a_running_rank_hears_of_the_ban():
    with story_in(0) as world:
        (story := Story(world)).ban()
        story.run(0.5)
        assert story.hits() == 0


@pytest.mark.parametrize("seed", range(8))
def test_the_first_read_follows_an_empty_stand_in_and_the_nodes_return(seed):
    with story_in(seed) as world:
        story = Story(world)
        assert story.first_hits_after(story.ban) == 0
        story.run(AWAY_S)
        with_the_ban = story.lent.back_up()
        assert story.first_hits_after(lambda: story.replace(story.empty_files())) > 0
        story.run(AWAY_S)
        assert story.first_hits_after(lambda: story.replace(with_the_ban)) == 0


def test_a_node_that_is_put_back_to_before_its_ban_takes_nothing_back():
    with story_in(0) as world:
        story = Story(world)
        before = story.lent.back_up()
        assert story.first_hits_after(story.ban) == 0
        story.run(AWAY_S)
        assert story.first_hits_after(lambda: story.replace(before)) == 0
        story.run(AWAY_S)
        assert story.hits() == 0


def test_drives_that_hang_hold_up_no_notice():
    with story_in(0, drives=1) as world:
        story = Story(world)

        def ban_and_hang():
            story.ban()
            story.run(1)
            for node in world.nodes:
                node.drives[0].hang(10 * AWAY_S)

        assert story.first_hits_after(ban_and_hang) == 0
