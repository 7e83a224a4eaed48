"""What a listed node tells each list of the bans in its other logs. All in one process."""

from collections import Counter

from kvpact.keys.identity import tenant_id
from kvpact.node.index.index import Index
from kvpact.node.memory.segment import NO_IDENTITY, Origin
from kvpact.node.serve.foreign_bans import ForeignBans
from kvpact.node.serve.identities import Uses
from kvpact.node.serve.inheritance import MOST_ERAS
from kvpact.node.serve.level import Level
from kvpact.node.serve.lists import Lists
from kvpact.node.serve.logs import Logs
from kvpact.node.volume.saved_logs import SavedLogs
from kvpact.node.volume.volume import NoVolume
from kvpact.protocol.notices import NOTICE, Notices
from kvpact.protocol.revocations import ERA, ERASURE, erasure, split_entries, store_id
from kvpact.protocol.version import LEVEL

TENANTS = [tenant_id(f"tenant {n}") for n in range(300)]
BANS = [erasure(tenant, 1000 + n) for n, tenant in enumerate(TENANTS)]


class Listed:
    """A node that is the first of each list that calls it."""

    def __init__(self, node_id=b"a" * 16, volume=None, of_address=None):
        self.volume, index, self.in_use = volume or NoVolume(node_id), Index(1 << 20), []
        self.logs, self.lists = Logs(index, self.volume, b"", self._announce, Level(LEVEL)), Lists()
        self.bans = ForeignBans(node_id, index, self.logs, self.lists, Uses())
        if of_address:
            self.logs.share_with_address(SavedLogs(None, of_address))

    def _announce(self, store, page):
        self.bans.note_entries(store, split_entries(page.entries), self.in_use)

    def called_by(self, other):
        """Returns the store of the list of the two."""
        self.in_use = [store := store_id(f"a:1,{other}")]
        self.lists.note_use(self.in_use, 0.0)
        self.lists.learn(["a:1", other], 0)
        self.logs.take_over(store)
        self.bans.tell(store)
        return store

    def hides(self, store, tenant, era=0):
        write = Origin(b"g" * 16, NO_IDENTITY, 1, 1, 0.0, tenant, era)
        return bool((hides := self.bans.hides(store)) and hides(write))


def after_many_lists():
    """Each ban is in the log of its own list and of all earlier ones, as a command leaves it."""
    node, stores = Listed(), []
    for number in range(10):
        stores.append(node.called_by(f"b:{number}"))
        for store in reversed(stores):
            node.logs.add(store, BANS[30 * number : 30 * number + 30])
    return node


def test_a_new_list_gets_one_notice_for_each_ban_and_few_eras():
    """K1157."""
    node = after_many_lists()
    store = node.called_by("c:1")
    entries = (log := node.logs.of(store)).entries[:]
    kinds = Counter(entry[0] for entry in entries)
    assert kinds[NOTICE + ERASURE] == len(BANS) and kinds[ERA] <= MOST_ERAS + 1
    for tenant in TENANTS:
        assert node.hides(store, tenant)
        assert not node.hides(store, tenant, max(log.live_eras(tenant)))
    restarted = Listed(volume=node.volume)
    assert restarted.logs.of(restarted.called_by("c:1")).entries == entries


def test_an_entry_counts_once_towards_the_limit_however_many_lists_have_it(monkeypatch):
    """K1157."""
    monkeypatch.setattr("kvpact.node.serve.logs.MAX_ENTRIES", 6 * len(BANS))
    node = after_many_lists()
    for number in range(20):
        assert node.hides(store := node.called_by(f"c:{number}"), TENANTS[0])
        assert not node.bans.could_not_tell(store)


def test_a_list_that_a_full_log_cannot_tell_is_told_once_there_is_room(monkeypatch):
    node = after_many_lists()
    with monkeypatch.context() as full:
        full.setattr("kvpact.node.serve.logs.MAX_ENTRIES", 1)
        assert node.bans.could_not_tell(node.called_by("c:1"))
    assert node.hides(store := node.called_by("c:1"), TENANTS[0])
    assert not node.bans.could_not_tell(store)


def test_only_a_node_whose_address_has_lost_the_ban_too_ends_its_notices(tmp_path):
    """K1153. A reboot empties a tmpfs, so the node has a new id."""
    first = Listed(of_address=tmp_path / "log")
    first.logs.add(first.called_by("c:1"), BANS[:1])
    told = first.logs.of(first.called_by("b:1")).entries

    def stand_after(successor):
        successor.logs.add(store := successor.called_by("b:1"), told)  # as a rank brings them
        return bool(Notices(successor.logs.of(store).entries).standing)

    assert stand_after(Listed(b"r" * 16, of_address=tmp_path / "log"))
    assert not stand_after(Listed(b"e" * 16, of_address=tmp_path / "emptied"))
