"""Two tenants store the same keys. One is erased while nodes fail and blocks are on the move."""

from kvpact.keys.forms import stamp_of
from kvpact.keys.identity import tenant_id
from kvpact.protocol.queries import AskWiped
from kvpact.protocol.revocations import MAX_ERA, erasure
from kvpact.timing import EXPIRY_S, RECOVERY_S
from simulation.checks import Violation
from simulation.membership.replica import SLOTS
from simulation.membership.traffic import Written

ENTRY = erasure(tenant_id("acme"), MAX_ERA - 1)  # after any era that a node begins at its start
OLD, NEW, OTHER = b"erased", b"newest", b"others"  # with which the labels in slices begin


class Tenant:
    def __init__(self, world, name):
        self._world, self._replica = world, world.replica("of tenants")
        self._replica.tenant = name
        world.until(
            lambda: self._replica.is_ready, RECOVERY_S, "recovery", "a replica is not ready"
        )

    def write(self, mark):
        """Returns the writes of each call. Every tenant, and every era, has the same keys."""
        return self._world.finish(self._replica, self._write(mark))

    def missing(self, written):
        return self._world.finish(self._replica, self._read(written))

    def _write(self, mark):
        hashes, calls = [b"block %d" % number for number in range(SLOTS)], []
        labels = [int.from_bytes(mark + number.to_bytes(2)) for number in range(SLOTS)]
        for slot, label in enumerate(labels):
            self._replica.fill(slot, label)
        found = yield "match", hashes
        for keys in (hashes, found.keys) if found else (hashes,):
            if done := (yield "offload", keys, range(SLOTS)):
                calls.append([w for w in map(Written, done.exact_keys, labels) if w.key])
        return list(filter(None, calls))

    def _read(self, calls):
        missing = []
        for written in calls:
            done = yield "reload", [each.key for each in written], range(len(written))
            for slot, each in enumerate(written):
                if not (done and done.ok[slot]):
                    missing.append(each)
                elif self._replica.label_in(slot) != each.label:
                    raise Violation("tenants", "a key gave the block of another tenant or era")
        return missing


def require_erased(acme, old):
    if len(acme.missing(old)) < sum(map(len, old)):
        raise Violation("erased", "a block was served after all nodes had confirmed its erasure")


def require_kept(world, tenant, written):
    if any(stamp_of(each.key) not in world.excused for each in tenant.missing(written)):
        raise Violation("lost", "an erasure has taken a block that it does not name")


def has_wiped(node):
    """It raises if the node says so falsely."""
    if not node.node.erasures.report(AskWiped(0, ENTRY)).is_done:
        return False
    drives = node.directory.drives if node.directory else ()
    for data in (node.node.region.view, *(drive.contents for drive in drives)):
        if OLD in bytes(data):
            raise Violation("wiped", f"{node.address} has confirmed, and still has erased bytes")
    return True


def require_wiped(world):
    def all_have():
        return all(list(map(has_wiped, world.living())))

    world.until(all_have, 2 * EXPIRY_S, "wiped", "a node has not overwritten the erased bytes")
