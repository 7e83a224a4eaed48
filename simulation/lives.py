"""A judge for runs that make one call at a time and lose no block. It excuses no hit after a
write's own end, and a miss before it only while the store date is in doubt."""

from dataclasses import dataclass

from kvpact import Kind, Reason, Verdict
from kvpact.keys.forms import stamp_of
from simulation.excuses import VOUCHING_S, Excuses
from simulation.node import NodeHost
from simulation.places import moved_to
from simulation.retention import _call
from simulation.terms import TICK_S, least_life_s, life_s
from simulation.wrong_clocks import AGREED_S


@dataclass
class _Write:
    node: NodeHost
    block: bytes
    key: bytes  # the exact one
    life_s: float
    may_go_s: float
    gone_s: float
    stored_s: float


class Lives:
    def __init__(self, world):
        self._world = world
        self._writes = {}  # by stamp
        self._matches = {}  # the latest, by chain

    def store(self, node, chain, expire_s, replica=None):
        """On that node, which is in reach. It may take an earlier match's keys."""
        world, require = self._world, self._world.checks.require
        if not (match := self._matches.get(tuple(chain))) or world.clock.chance(0.5):
            match = self._matches[tuple(chain)] = _call(world, Kind.MATCH, chain, replica)
        keys = moved_to(node, match.first.completion.keys, match)
        call = _call(world, Kind.OFFLOAD, keys, replica, expire_s=expire_s)
        done, own_s = call.first.completion, life_s(call)
        clocks, doubt_s = world.history.clocks, self._doubt_s(call)
        early_s = clocks.early_s(call)
        may_go_s, gone_s = call.began_s + least_life_s(own_s) - TICK_S, call.ended_s + own_s
        blocks = zip(chain, done.verdicts, done.reasons, done.exact_keys, strict=True)
        for block, verdict, reason, key in blocks:
            there = [w for w in self._writes.values() if (w.node, w.block) == (node, block)]
            if verdict is Verdict.STORED:
                is_new = all(write.may_go_s < call.ended_s + early_s + doubt_s for write in there)
                is_new = is_new or all(self._was_withheld(write, call) for write in there)
                require(is_new, "saved means readable", f"{call} stores a block again", call)
                self._writes[stamp_of(key)] = _Write(
                    node, block, key, own_s, may_go_s, gone_s, call.ended_s
                )
            elif verdict is Verdict.HIT:
                write = self._writes[stamp_of(key)]
                is_true = call.began_s <= write.gone_s and write.may_go_s <= gone_s + early_s
                require(is_true, "expired", f"{call} hits {write}", call)
                write.gone_s = min(write.gone_s, gone_s)
            elif reason is Reason.CLOCK:
                require(doubt_s > AGREED_S and expire_s is not None, "work succeeds", done, call)
            else:
                require(reason is Reason.OUTLASTS, "work succeeds", done, call)
                is_true = any(w.life_s > own_s and w.gone_s > call.began_s + own_s for w in there)
                require(is_true, "outlasts", f"no write outlasts {call}", call)
                world.history.counts["longer writes judged"] += 1

    def _doubt_s(self, call):
        return self._world.history.clocks.doubt_s(call, self._world.setup.has_three_votes)

    def read_all(self, replica=None):
        """First the write that has ended last, since a wrong clock would serve that one."""
        world = self._world
        world.wait_healthy()
        ended_s = world.clock.now
        for write in sorted(self._writes.values(), key=lambda w: (w.gone_s > ended_s, -w.gone_s)):
            reload = _call(world, Kind.RELOAD, [write.key], replica)
            if reload.began_s > write.gone_s:
                world.history.counts["reads of expired blocks"] += 1
                world.checks.require(not reload.ok, "expired", f"{reload} hits", reload)
            early_s = world.history.clocks.early_s(reload)
            if reload.ended_s + early_s + self._doubt_s(reload) < write.may_go_s:
                world.history.counts["reads of living blocks"] += 1
                is_kept = reload.ok or self._was_withheld(write, reload)
                world.checks.require(is_kept, "saved means readable", f"{reload} misses", reload)

    def _was_withheld(self, write, call):
        world = self._world
        if world.setup.reads_all_logs_first:
            return False
        world.clock.run(world.clock.now + VOUCHING_S)
        return Excuses(world.history, world.setup).withheld(write.node.name, write.stored_s, call)
