"""Stores in which releases 0.11 and 0.10 have promised earlier expiries open whole, and keep them.

Each is written by that release's own nodes and replica.
"""

import json
import shutil
import time

import pytest
from cluster import eventually
from upgrade.callers import Caller

from benchmarks.upgrade.rig import LAST, NEW, PATIENCE_S, RELEASES
from kvpact.node.serve.logs import MARKS, OWN_LOG
from kvpact.node.volume.directory import BLOCKS, LOG
from kvpact.node.volume.saved_logs import LogFile
from kvpact.protocol.debts import is_blanket, names_a_block
from kvpact.protocol.horizons import horizon

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]
in_both = pytest.mark.parametrize("in_etcd", [False, pytest.param(True, marks=pytest.mark.etcd)])
on_both = pytest.mark.parametrize("tier", ["memory", "drive"])

OLD = RELEASES["0.11"]
LONG_S = 3000
NO_ROOM = "from kvpact.protocol import debts\ndebts.MOST_DEBTS = 0\n"
AHEAD = "import time\ntime.time = lambda date=time.time: date() + 10**6\n"


class Scene:
    """The first node is the blocks' `home`. Any other keeps what it is owed."""

    def __init__(self, fleet, nodes, in_etcd=False, python=OLD):
        fleet.found(nodes, in_etcd, disks=True, python=python)
        self.fleet, self.home = fleet, fleet.nodes[0]
        self.old = Caller(fleet, python)

    def store(self, count, caller=None, **terms):
        stats = self.home.stats
        eventually(lambda: stats().drives_well, PATIENCE_S)
        before = stats().disk_blocks - stats().published
        writes = [(caller or self.old).store_on(self.home, **terms) for _ in range(count)]
        eventually(lambda: stats().disk_blocks >= before + stats().published, PATIENCE_S)
        return writes

    def plant(self, node, code):
        """For its next starts."""
        (folder := self.fleet.root / f"site-{self.fleet.nodes.index(node)}").mkdir(exist_ok=True)
        (folder / "sitecustomize.py").write_text(code)
        node.env |= {"PYTHONPATH": str(folder), "PYTHONDONTWRITEBYTECODE": "1"}

    def saved(self, path):
        return list(LogFile(self.fleet.root / path).records)

    def owed(self, is_wanted):
        return [entry for _, entry in self.saved(f"node-1/{LOG}") if is_wanted(entry)]

    def marks(self):
        return [entry for store, entry in self.saved("disk-0/kvpact.disk-log") if store == MARKS]

    def start_all(self, python, tier="memory"):
        """Returns a new replica. On a `drive` the home has nothing in its memory."""
        self.old.close()
        for node in self.fleet.nodes:
            self.fleet.stop(node)
            node.env.pop("PYTHONPATH", None)
        if tier == "drive":
            (self.fleet.root / "node-0" / BLOCKS).unlink()
        for node in self.fleet.nodes:
            node.command[0] = python
            node.start()
        self.old = Caller(self.fleet, python)
        return self.old

    def finish(self):
        eventually(lambda: self.fleet.command("upgrade").returncode == 0, PATIENCE_S)

    def assert_whole(self, tier, kept, ended, shortened=()):
        """At the first start of this release, and at another after the upgrade is finished."""
        for is_last in (False, True):
            new = self.start_all(NEW, tier)
            new.assert_serves([*kept, *shortened], ended)
            assert all(new.ends_within(write, LONG_S) for write in shortened)
            assert not any(new.ends_within(write, LONG_S) for write in kept)
            if not is_last:
                kept = [*kept, *self.store(1, new, tenant=ended[0].tenant)]
                self.finish()


@on_both
@pytest.mark.parametrize("release", ["0.10", "0.11"])
def test_a_write_that_was_shortened_ends_at_its_earlier_time(fleet, release, tier):
    scene = Scene(fleet, 1, python=RELEASES[release])
    kept, ended, shortened, soon = scene.store(4)
    for write, expire_s in [(ended, 0), (shortened, LONG_S), (soon, 8)]:
        scene.old.shorten(write, expire_s)
    due_s = time.monotonic() + 8
    scene.assert_whole(tier, [kept], [ended], [shortened])
    time.sleep(max(due_s - time.monotonic(), 0))
    scene.old.assert_serves([kept], [soon])


def leave_debts(fleet, in_etcd=False):
    scene = Scene(fleet, 2, in_etcd)
    kept, ended, shortened = scene.store(3)
    fleet.stop(scene.home)
    scene.old.shorten(ended, 0)
    scene.old.shorten(shortened, LONG_S)
    eventually(lambda: scene.owed(names_a_block), PATIENCE_S)
    return scene, [kept], [ended], [shortened]


@in_both
@on_both
def test_a_node_that_was_away_pays_its_debts(fleet, in_etcd, tier):
    scene, *writes = leave_debts(fleet, in_etcd)
    scene.assert_whole(tier, *writes)


def store_again(scene, caller, write):
    """Its block, on the home, in memory and on the drive."""
    stats = scene.home.stats
    eventually(lambda: stats().drives_well, PATIENCE_S)
    before = stats().disk_blocks
    again = eventually(lambda: caller.offload(write.name), PATIENCE_S)
    eventually(lambda: stats().disk_blocks > before, PATIENCE_S)
    return again


def await_payment(scene):
    owed = set(scene.owed(names_a_block))
    for path in (f"node-0/{LOG}", "disk-0/kvpact.disk-log"):
        eventually(lambda p=path: owed <= {entry for _, entry in scene.saved(p)}, PATIENCE_S)


def test_a_debt_that_comes_late_spares_a_later_write_and_is_paid_only_once(fleet, monkeypatch):
    scene = Scene(fleet, 2)
    (first,) = scene.store(1)
    for node in fleet.nodes:  # so that the home can take the block again
        fleet.stop(node)
    (fleet.root / "node-0" / BLOCKS).unlink()
    (fleet.root / "disk-0/kvpact.disk").unlink()
    home, keeper = fleet.nodes
    keeper.start()
    scene.old.shorten(first, 0)
    scene.old.close()
    fleet.stop(keeper)

    home.command[0] = keeper.command[0] = NEW
    home.start()
    monkeypatch.setenv("XDG_CACHE_HOME", str(fleet.root / "cache without the log"))
    later = store_again(scene, new := Caller(fleet, NEW), first)
    eventually(lambda: scene.owed(names_a_block), PATIENCE_S)
    assert not any(names_a_block(entry) for _, entry in scene.saved(f"node-0/{LOG}"))
    keeper.start()
    scene.old = Caller(fleet, NEW)
    await_payment(scene)
    new.assert_serves([later], [])
    scene.start_all(NEW, "drive").assert_serves([later], [])


@on_both
def test_a_node_that_goes_back_finds_its_debts_paid(fleet, tier):
    scene, kept, ended, _ = leave_debts(fleet)
    scene.start_all(NEW).call("lookup", "", kept[0].key)
    await_payment(scene)
    scene.start_all(LAST, tier).assert_serves(kept, ended)


def test_a_drive_that_was_left_out_pays_its_debts(fleet):
    scene = Scene(fleet, 1)
    kept, ended, shortened = scene.store(3)
    whole = scene.home.command
    scene.home.command = whole[: whole.index("--disk")]
    scene.start_all(OLD, "drive")
    old = Caller(fleet, OLD)
    old.shorten(shortened, LONG_S)
    old.shorten(ended, 0)
    old.close()
    assert any(s == OWN_LOG and names_a_block(e) for s, e in scene.saved(f"node-0/{LOG}"))
    scene.home.command = whole
    scene.assert_whole("drive", [kept], [ended], [shortened])


def test_a_drive_that_is_owed_too_much_starts_empty_once(fleet):
    scene, untouched, ended, _ = leave_debts(fleet)
    (home, keeper), whole = fleet.nodes, scene.home.command
    scene.old.close()
    fleet.restart(keeper, NEW)
    (fleet.root / "node-0" / BLOCKS).unlink()
    home.command = [NEW, *whole[1 : whole.index("--disk")]]
    scene.plant(home, "from kvpact.migrations import expiries\nexpiries.MOST_OWN_DEBTS = 0\n")
    home.start()
    scene.old = Caller(fleet, NEW)
    eventually(lambda: any(is_blanket(e) for _, e in scene.saved(f"node-0/{LOG}")), PATIENCE_S)
    home.command = whole
    later = scene.store(1, scene.start_all(NEW))
    scene.assert_whole("drive", later, [*ended, *untouched])


def test_a_drive_pays_its_debts_when_another_drive_is_all_else_that_is_left(fleet):
    """As after a reboot in a new container."""
    scene = Scene(fleet, 1)
    kept, ended = scene.store(2)
    whole, other = scene.home.command, ["--disk", str(fleet.root / "other")]
    at = whole.index("--disk")
    scene.home.command = [*whole[:at], *other, *whole[at + 2 :]]
    scene.start_all(OLD, "drive").shorten(ended, 0)

    def has_saved_the_debt():
        return any(
            s == OWN_LOG and names_a_block(e) for s, e in scene.saved("other/kvpact.disk-log")
        )

    eventually(has_saved_the_debt, PATIENCE_S)
    fleet.stop(scene.home)
    shutil.rmtree(fleet.root / "node-0")
    scene.home.command = [*whole, *other]
    scene.home.env["XDG_CACHE_HOME"] = str(fleet.root / "new cache")
    scene.start_all(NEW).assert_serves([kept], [ended])


def leave_a_blanket(fleet):
    """Returns it with a write of another tenant, one that has ended, and one more of its tenant."""
    scene = Scene(fleet, 2)
    (kept,), (ended, covered) = scene.store(1), scene.store(2, tenant="acme")
    fleet.stop(scene.home)
    scene.plant(keeper := fleet.nodes[1], NO_ROOM)
    fleet.restart(keeper, OLD)
    scene.old.shorten(ended, 0)
    eventually(lambda: scene.owed(is_blanket), PATIENCE_S)
    return scene, kept, ended, covered


@on_both
def test_a_blanket_costs_its_tenants_blocks_once(fleet, tier):
    scene, kept, ended, covered = leave_a_blanket(fleet)
    scene.assert_whole(tier, [kept], [ended, covered])


def test_a_node_that_goes_back_finds_its_blanket_paid(fleet):
    scene, kept, ended, _ = leave_a_blanket(fleet)
    scene.start_all(NEW).assert_serves([kept], [ended])
    eventually(scene.marks, PATIENCE_S)
    scene.start_all(LAST, "drive").assert_serves([kept], [ended])


def test_a_drives_mark_holds(fleet):
    scene, kept, ended, covered = leave_a_blanket(fleet)
    scene.start_all(OLD).assert_serves([kept], [ended])
    eventually(scene.marks, PATIENCE_S)
    later = scene.store(1, tenant="acme")
    scene.assert_whole("drive", [kept, *later], [ended, covered])


def test_a_mark_that_was_lifted_costs_nothing(fleet):
    """The replica lives to tell the node which blocks it meant."""
    scene, kept, ended, covered = leave_a_blanket(fleet)
    scene.home.start()
    scene.old.assert_serves([kept, covered], [ended])
    eventually(lambda: len({entry[0] for entry in scene.marks()}) == 2, PATIENCE_S)
    scene.assert_whole("drive", [kept, covered], [ended])


@on_both
@pytest.mark.parametrize("event", ["restart", "reboot"])
def test_a_clock_that_is_ahead_of_the_date_makes_no_block_late(fleet, tier, event):
    """The node's first date was far ahead, and has been set back."""
    scene = Scene(fleet, 1)
    scene.plant(scene.home, AHEAD)
    fleet.stop(scene.home)
    (note := fleet.root / "node-0/kvpact.note-clock").write_bytes(b"none")
    scene.home.start()
    scene.start_all(OLD)
    ahead_s, boot, *_ = json.loads(note.read_bytes())
    assert ahead_s > 10**6 / 2
    (kept,), (lasting,) = scene.store(1, expire_s=10 * LONG_S), scene.store(1, expire_s=LONG_S)
    soon = scene.old.store_on(scene.home, expire_s=8)
    due_s = time.monotonic() + 8
    fleet.stop(scene.home)
    if event == "reboot":
        note.write_text(note.read_text().replace(boot.strip(), "an earlier boot"))
    time.sleep(max(due_s - time.monotonic(), 0))
    scene.assert_whole(tier, [kept], [soon], [lasting])


def test_a_horizon_that_is_ahead_of_the_clock_ends_no_new_write(fleet):
    """As one is that was made while all dates were far ahead."""
    scene = Scene(fleet, 1)
    (kept,), (ended,) = scene.store(1), scene.store(1, expire_s=LONG_S)
    fleet.stop(scene.home)
    (store_id,) = {store for store, _ in scene.saved(f"node-0/{LOG}")} - {OWN_LOG}
    LogFile(fleet.root / "node-0" / LOG).add([(store_id, horizon(int(time.time()) + 10**6))])
    new = scene.start_all(NEW)
    later = scene.store(1, new, expire_s=LONG_S)
    for tier in ("memory", "drive"):
        scene.start_all(NEW, tier).assert_serves([kept, *later], [ended])
