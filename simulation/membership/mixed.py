"""Tenants, erasures, floods, retention, expiry and two copies together, while the map changes."""

from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from math import inf

from kvpact import Reason, Verdict
from kvpact.cluster.timing import RESTART_S
from kvpact.keys.forms import hash_of, stamp_of
from kvpact.keys.identity import tenant_id
from kvpact.protocol.revocations import quota
from simulation.checks import Violation
from simulation.eras import next_erasure
from simulation.membership import stories
from simulation.membership.replica import SLOTS
from simulation.membership.traffic import BLOCKS, Traffic, Written
from simulation.terms import TICK_S, least_life_s

TENANTS, FLOODER = ("acme", "other", None), "flooder"
LASTS_S, FOR_GOOD_S = 15.0, 3600.0
EXPIRIES_S = (3.0, 10.0, 30.0, FOR_GOOD_S)
DATE_ERRORS_S = (0, -20, 20, -86_400, 86_400)
FLOODED_BYTES, FLOOD_GAP_S = 256 << 10, 0.2
MOST_RETAINED = 80  # blocks. Even the last node of a flooded store has room for them


@dataclass
class _Terms:
    """Of one write."""

    tenant: str | None
    began_s: float
    stored_s: float
    life_s: float
    gone_s: float = inf
    is_retained: bool = False
    copies: int = 1
    paired_s: float = 0.0  # when the second was asked for

    @property
    def may_go_s(self):
        return self.began_s + least_life_s(self.life_s) - TICK_S


class TrafficWithTerms(Traffic):
    def __init__(self, world):
        super().__init__(world)
        self.erasures = []  # of acme: when each began, and when it was confirmed
        self._shares = [world.rng.choice((0, 0.3, 0.8)) for _ in range(3)]
        self._terms, self._retained = {}, 0  # by stamp
        self._offloads = defaultdict(list)  # by tenant and first hash: a `_Terms` for each

    def write(self, replica, kind, blocks=BLOCKS):
        """A rival of the same tenant may find the earlier writes, and asks for other terms."""
        world, clock, began_s = self._world, self._world.clock, self._world.clock.now
        tenant = replica.tenant = world.rng.choice(TENANTS)
        terms = replica.terms = self._draw_terms(blocks)
        labels = [next(self._labels) for _ in range(blocks)]
        keys = hashes = [b"block %d" % label for label in labels]
        if kind == "rival" and self._plain_keys:
            keys = hashes = world.rng.choice(self._plain_keys)
        elif kind == "plain" and blocks == BLOCKS:
            self._plain_keys.append(keys)
        elif kind == "chain" and (found := (yield "match", hashes)):
            keys = found.keys
        expire_s, offloads = terms.get("expire_s", inf), self._offloads[tenant, hashes[0]]
        for slot, label in enumerate(labels):
            replica.fill(slot, label)
        offloads.append(offload := _Terms(tenant, began_s, inf, expire_s))
        done = yield "offload", keys, range(blocks)
        offload.stored_s = clock.now if done else inf
        written = []
        for slot, key in enumerate(done.exact_keys if done else ()):
            if done.verdicts[slot] is Verdict.STORED:
                written.append(Written(key, labels[slot]))
                self._terms[stamp_of(key)] = _Terms(tenant, began_s, clock.now, expire_s)
            if own := key and self._terms.get(stamp_of(key)):
                self._judge_hit(key, tenant, began_s)
                if own.may_go_s > clock.now + expire_s:
                    raise Violation("expired", f"an offload with {terms} is ok, though {own}")
                own.gone_s = min(own.gone_s, clock.now + expire_s)
                own.is_retained |= done.retained[slot]
                if own.copies < terms.get("copies", 1):
                    own.copies, own.paired_s = 2, began_s
        self.written.setdefault(replica.generation, []).extend(written)
        world.counts["stored"] += len(written)
        if keys is not hashes and len(written) == blocks:
            self.chains.append((hashes, written))
        reasons = set(done.reasons) if done else set()
        if Reason.OUTLASTS in reasons:
            world.counts["outlasted"] += 1
            if not any(_may_outlast(each, offload) for each in offloads):
                raise Violation("outlasts", f"no write outlasts an offload with {terms}")
        is_there = bool(done) and reasons <= {None, Reason.OUTLASTS}
        may_fail = self._meets_erasure(tenant, began_s) or any(
            each.may_go_s < clock.now and began_s < each.stored_s + each.life_s for each in offloads
        )
        if not is_there and world.was_calm_since(began_s) and not may_fail:
            raise Violation("work", f"an offload with {terms} failed: {done and reasons}")
        return is_there

    def flood(self, replica, until_s):
        replica.tenant = FLOODER
        while self._world.clock.now < until_s:
            yield "offload", [b"block %d" % next(self._labels) for _ in range(SLOTS)], range(SLOTS)
            yield FLOOD_GAP_S

    def read(self, replica, written):
        for tenant in TENANTS:
            replica.tenant = tenant
            own = [each for each in written if self._terms[stamp_of(each.key)].tenant == tenant]
            yield from super().read(replica, own)

    def match(self, replica, hashes, written):
        replica.tenant = self._terms[stamp_of(written[0].key)].tenant
        replica.wait_s = self._world.rng.choice((None, 0.1))
        yield from super().match(replica, hashes, written)
        replica.wait_s = None

    def _draw_terms(self, blocks):
        retains, expires, pairs = map(self._world.clock.chance, self._shares)
        terms = {"copies": 2} if pairs else {}
        if retains and self._retained + blocks <= MOST_RETAINED:
            terms["retain_s"], self._retained = FOR_GOOD_S, self._retained + blocks
        if expires:
            terms["expire_s"] = self._world.rng.choice(EXPIRIES_S)
        return terms

    def _meets_erasure(self, tenant, began_s):
        return tenant == "acme" and any(began_s < confirmed_s for _, confirmed_s in self.erasures)

    def _judge_hit(self, key, tenant, began_s):
        own = self._terms[stamp_of(key)]
        if own.tenant != tenant:
            raise Violation("tenants", f"{tenant} has hit a block of {own.tenant}")
        if began_s > own.gone_s:
            raise Violation("expired", f"{hash_of(key)} is served at {began_s:.3f} s: {own}")
        for erased_s, confirmed_s in self.erasures if tenant == "acme" else ():
            if own.stored_s < erased_s and confirmed_s < began_s:
                raise Violation("erased", f"{hash_of(key)} is served at {began_s:.3f} s: {own}")
        self._world.counts["retained hit"] += own.is_retained

    def _judge_miss(self, needed, began_s, why):
        own = self._terms[stamp_of(needed[-1].key)]
        super()._judge_miss(needed, began_s, f"{why}, at {began_s:.3f} s, {own}")

    def _is_excused(self, key):
        world, own = self._world, self._terms[stamp_of(key)]
        return (
            sum(at_s > own.paired_s for at_s in world.losses_s[stamp_of(key)]) >= own.copies
            or own.may_go_s < world.clock.now
            or self._meets_erasure(own.tenant, own.began_s)
            or (not own.is_retained and any(node.index.stats.evicted for node in world.nodes))
        )


def _may_outlast(write, call):
    is_longer = write.life_s > call.life_s
    return is_longer and write.stored_s + write.life_s > call.began_s + call.life_s


def with_terms(changes, world):
    clock, rng = world.clock, world.rng
    world.traffic, world.racks = TrafficWithTerms(world), rng.choice([0, 2, 3])
    world.is_encrypted, world.has_drives = clock.chance(0.3), clock.chance(0.3)
    if is_flooded := clock.chance(0.4):
        world.capacity_bytes = FLOODED_BYTES
    stories.form(world, rng.randint(3, 5))
    end_s = clock.now + LASTS_S
    _upset_a_date(world, end_s)
    world.load(LASTS_S, write_chance=0.3)
    if is_flooded:
        flooder = world.replica("of the flood")
        flooder.start(world.traffic.flood(flooder, end_s))
        if clock.chance(0.3):
            world.revoke(quota(tenant_id(FLOODER), 1, 2 * FLOODED_BYTES))
    for _ in changes(world, end_s):
        if clock.chance(0.15):
            _erase(world)
    world.require_all_blocks()
    world.wait(max(end_s + sorted(EXPIRIES_S)[-2] - clock.now, 0))
    world.require_all_blocks()


def _upset_a_date(world, end_s):
    """One node's, which the others outvote. So that excuses nothing."""
    clock, rng = world.clock, world.clock.apart("dates")
    host = rng.choice(world.nodes).host
    for _ in range(rng.choice((0, 1, 3))):
        error = {host: rng.choice(DATE_ERRORS_S)}
        clock.at(rng.uniform(clock.now, end_s), world.network.ahead_s.update, error)


def _planned(world, end_s):
    """Nothing may miss or fail. Two racks remain, for the second copies."""
    rng = world.rng
    while world.clock.now < end_s:
        members = world.map.shares()
        staying = [n for n in world.living() if n.name in members and not world.is_drained(n)]
        staying.remove(leaver := rng.choice(staying))
        if len({node.rack or node.name for node in staying}) > 1 and world.clock.chance(0.6):
            world.drain(leaver)
        else:
            world.join(world.clock.chance(0.8))
        world.network.slow(rng.choice(world.living()).host, 5, rng.choice([0, 0.02]))
        world.wait(rng.choice([0, rng.random()]))
        yield
        world.wait(rng.uniform(0, 4))
    world.until(world.is_settled, 30, "recovery", "the handovers have not ended")


def _stormy(world, end_s):
    backup = world.etcd.backup()
    world.disturb()
    world.races_until_s, world.rejects_until_s = end_s, end_s * world.clock.chance(0.5)
    while world.clock.now < end_s:
        stories.strike(world, backup)
        yield
        world.wait(world.rng.expovariate(1 / 1.5))
    world.wait(21)
    for _ in range(2):  # in two racks
        world.join()
    stories.heal(world, RESTART_S)


def _erase(world):
    """An unconfirmed one may take effect at any time, up to the next that is confirmed."""
    erasures = world.traffic.erasures
    erasures.append([world.clock.now, inf])
    world.clock.note("erase", len(erasures))
    if world.revoke(next_erasure(world.clock, "acme", world.nodes)):
        world.counts["erasures"] += 1
        for span in erasures:
            span[1] = min(span[1], world.clock.now)


STORIES = {
    "mixed_planned": partial(with_terms, _planned),
    "mixed_storm": partial(with_terms, _stormy),
}
