"""Faults, drawn from the seed. Each one ends by itself."""

import errno
from math import inf
from typing import get_args

from kvpact import crashpoints
from kvpact.agreement.messages import SealMessage
from kvpact.node.volume.timer import NOTES_APART_S
from kvpact.protocol.messages import PURPOSE
from kvpact.timing import SUSPECT_S
from simulation.deliveries import PUT_TAG, SETTLE_TAG
from simulation.history import Fault
from simulation.machine import FROZEN_S
from simulation.node import NodeHost
from simulation.wrong_clocks import hold_clocks

DURATIONS_S = (0.01, 0.1, 0.4, 0.8, 1.05, 1.3, 2.0, 3.5)
RESTART_DELAYS_S = (0.001, 0.02, 0.2, 1.2, 3.0)
LONG_S = (9.5, 14.0, 17.0)  # just under the promised 10 s, and around a write's expiry
RESTORE_S = 0.05
DOWNTIMES_S = (2.0, 8.0, 20.0)  # of a machine, over which blocks expire
SNAPSHOTS = "volume", "machine"  # both bring back the seals of files, and the second reboots
MAX_BACKUP_BYTES = 32 << 20  # to copy more would slow the run down
SEAL_TAGS = {kind.__struct_config__.tag for kind in get_args(SealMessage)}


class Faults:
    def __init__(self, world):
        self._world = world
        self._network = world.network
        self._clock = clock = world.clock
        self._rng = rng = clock.rng
        self.end_s = 0.0
        # A few kinds a run reach deeper than all kinds in every run.
        kinds = KINDS + DISK_KINDS * bool(world.setup.drives)
        self._kinds = clock.draw("faults", [rng.sample(kinds, n) for n in (1, 2, 3, 5, len(kinds))])
        self._seal_ambushes = clock.draw("seal_ambushes", (0, 2, 6))
        self._may_last_long = clock.draw("long_faults", (False, False, True))
        self._verdict_ambushes = []
        self._corruptions = 0
        self._strandings = []
        self._backed_up = set()  # the nodes that are yet to be put back
        self._stands_for = {}  # the node, by its stand-in's name
        self._armed = True
        self._network.spy = self._spy

    def inject(self):
        replicas = self._world.replicas
        ranks = (replicas[0] if self._clock.chance(0.7) else self._rng.choice(replicas)).ranks
        rank = ranks[0] if self._clock.chance(0.3) else self._rng.choice(ranks)
        seconds = self._rng.choice(DURATIONS_S) * self._rng.uniform(0.8, 1.2)
        self.strike(self._rng.choice(self._kinds), rank, seconds)

    def strike(self, kind, rank, seconds):
        self._clock.note("FAULT", kind, rank.name, f"{seconds:.3f} s")
        self._world.history.counts["faults"] += 1
        getattr(self, kind)(rank, seconds)

    def disarm(self):
        self._armed, self._network.spy = False, None
        for process in self._world.processes():
            process.doom = None

    def pause(self, rank, seconds):
        rank.executor.pause(seconds)
        self._mark([rank], seconds, [rank])

    def freeze_executor(self, rank, seconds):
        """Unlike in a `pause`, its keepers run, and soon kill it."""
        if seconds > FROZEN_S and rank.executor.alive:
            rank.executor.pause(seconds)
            rank.machine.replace_later(FROZEN_S)
            self._mark([rank], FROZEN_S + 0.1, [rank])
        else:
            self.pause(rank, seconds)

    def partition(self, rank, seconds):
        ranks = rank.replica.ranks
        minority = [rank, *self._rng.sample(ranks, self._rng.randint(0, (len(ranks) - 1) // 2))]
        minority = rank.replica.sharing_with(minority)
        outward, inward = self._rng.choice(((True, True), (True, False), (False, True)))
        for inside in minority:
            for outside in ranks:
                if outward and outside not in minority:
                    self._network.cut(inside.name, outside.name, seconds)
                if inward and outside not in minority:
                    self._network.cut(outside.name, inside.name, seconds)
        self._mark(ranks, seconds, minority)

    def long_partition(self, rank, seconds):
        self.partition(rank, self._long(seconds))

    def cut_one_path(self, rank, seconds):
        other = self._rng.choice(rank.replica.ranks)
        self._network.cut(*self._rng.sample((rank.name, other.name), 2), seconds)
        self._mark([rank, other], seconds, [rank])

    def lose_packets(self, rank, seconds):
        self._network.lose(rank.name, seconds)
        self._mark([rank], seconds + 1.4, [rank])

    def slow_down(self, rank, seconds):
        delay_s = self._rng.choice((0.05, 0.2, 0.45, 0.8))
        self._network.slow(rank.name, seconds, delay_s)
        self._mark([rank], seconds + delay_s, [rank])

    def reset_link(self, rank, seconds):
        if links := list(rank.executor.links):
            self._reset(self._rng.choice(links))

    def reset_peer_link(self, rank, seconds):
        if links := [link for link in rank.executor.links if link.purpose != PURPOSE]:
            self._reset(self._rng.choice(links))

    def crash_rank(self, rank, seconds):
        self._doom_executor(rank, self._kill_rank)

    def crash_machine(self, rank, seconds):
        self._doom_executor(rank, self._kill_machine)

    def restart_one_by_one(self, rank, seconds):
        """Each of a machine's ranks closes or dies, often before the one ahead of it is back."""
        ranks, gap_s = rank.replica.sharing_with([rank]), seconds / rank.machine.size
        for number, each in enumerate(self._rng.sample(ranks, len(ranks))):
            self._clock.after(number * gap_s, self._restart, each, gap_s * self._rng.uniform(0, 2))

    def _restart(self, rank, seconds):
        if self._armed:
            self.strike(self._rng.choice(("close_rank", "crash_now")), rank, seconds)

    def crash_successors(self, rank, seconds):
        """The executor dies, and so do the next ones, while they recover."""

        def kill(rank):
            self._kill_executor(rank)
            if self._armed and self._clock.chance(0.7):
                rank.executor.doom = (self._rng.randint(1, 400), lambda: kill(rank))

        self._doom_executor(rank, kill)

    def close_without_executor(self, rank, seconds):
        """No successor starts in time, so the rank must find its verdicts by itself."""

        def kill(rank):
            self._kill_executor(rank)
            self.pause(rank, max(DURATIONS_S))
            self.close_rank(rank, seconds)

        self._doom_executor(rank, kill)

    def crash_now(self, rank, seconds):
        if rank.up:
            self._kill_rank(rank, alone=self._clock.chance(0.7))

    def crash_executor(self, rank, seconds):
        self._doom_executor(rank, self._kill_executor)

    def crash_executor_now(self, rank, seconds):
        self._kill_executor(rank)

    def crash_keeper(self, rank, seconds):
        """The scheduler's side must start both processes again."""
        self._doom_executor(rank, self._kill_keeper)

    def crash_many(self, rank, seconds):
        ranks = rank.replica.ranks
        for victim in self._rng.sample(ranks, self._rng.randint(1, len(ranks))):
            self._doom_executor(victim, self._rng.choice((self._kill_rank, self._kill_executor)))

    def close_rank(self, rank, seconds):
        """An orderly restart."""
        if rank.up:
            rank.soon(self._clock.now, rank.restart, seconds)
            self._mark([rank], seconds + 3.5, [rank])

    def leave_behind(self, rank, seconds):
        """A bare majority gets the next verdicts, and then suffers."""
        leader, *followers = ranks = rank.replica.ranks
        behind = self._rng.sample(followers, (len(ranks) - 1) // 2)
        behind = [each for each in behind if each.machine is not leader.machine]
        for follower in behind:
            self._network.cut(leader.name, follower.name, seconds)
        self._mark([leader, *behind], seconds, behind)
        for other in ranks:
            if other not in behind and self._clock.chance(min(0.8, 2.5 / len(ranks))):
                self._clock.after(self._rng.uniform(0, 0.05), self._ambush, other, seconds)

    def pause_node(self, rank, seconds):
        node = self._rng.choice(self._world.nodes)
        node.process.pause(seconds)
        self._mark([node], seconds)

    def lose_nodes(self, nodes, how, seconds):
        """All at once, as those of a rack."""
        for node in nodes:
            if how == "death":
                self.restart_now(node, seconds)
                continue
            if how == "pause":
                node.process.pause(seconds)
            for rank in self._world.ranks if how == "cut" else ():
                self._network.cut(rank.name, node.name, seconds)
                self._network.cut(node.name, rank.name, seconds)
            self._mark([node], seconds)

    def lose_rack(self, rank, seconds):
        first, how = (
            self._rng.choice(self._world.nodes),
            self._rng.choice(("death", "pause", "cut")),
        )
        lost = [n for n in self._world.nodes if (n.rack or n) == (first.rack or first)]
        self.lose_nodes([node for node in lost if node.process.alive], how, self._long(seconds))

    def cut_between_nodes(self, rank, seconds):
        one, other = self._rng.sample(self._world.nodes, 2)
        self._network.cut(one.name, other.name, seconds := self._long(seconds))
        self._mark([one, other], seconds)

    def stutter_node(self, rank, seconds):
        node, period_s = self._rng.choice(self._world.nodes), self._rng.choice((0.33, 0.75))
        for turn in range(turns := int(self._long(seconds) / period_s) + 1):
            self._clock.after(turn * period_s, node.process.pause, 0.92 * period_s)
        self._ail(node, turns * period_s)

    def lose_packets_of_node(self, rank, seconds):
        node, seconds = self._rng.choice(self._world.nodes), self._long(seconds)
        self._network.lose(node.name, seconds, share=0.5)
        self._ail(node, seconds + 1.4)

    def _ail(self, node, seconds):
        """Bytes may keep moving, but slowly."""
        checks = self._world.checks
        checks.throttled_until_s = max(checks.throttled_until_s, self._clock.now + seconds)
        self._mark([node], seconds)

    def freeze_node(self, rank, seconds):
        self.freeze(self._rng.choice(self._world.nodes), self._long(seconds))

    def freeze_rank(self, rank, seconds):
        self.freeze(rank, self._long(seconds))

    def freeze(self, victim, seconds):
        """A node's or a rank's machine is suspended. Its clocks go on from where they stopped."""
        is_node, now = victim in self._world.nodes, self._clock.now
        if (victim.process if is_node else victim.executor).paused_until_s <= now:
            hold_clocks(self._world, victim.host, seconds)
            self._world.history.clocks.timer_lag_s += seconds * is_node
        if is_node:
            victim.process.pause(seconds)
            self._mark([victim], seconds)
        else:
            self.pause(victim, seconds)

    def restart_node(self, rank, seconds):
        node = self._rng.choice(self._world.nodes)
        self._doom(node.process, crashpoints.NODE_POINTS, lambda: self.restart_now(node, seconds))

    def restart_now(self, node, seconds):
        history = self._world.history
        self._clock.note("FAULT", node.name, f"dies for {seconds:.3f} s")
        if node.stats().evicted:
            history.evicting_hosts.add(node.name)
        history.deliveries.node_dies(node.process)
        if not (node.files.has_directory or node.drives):
            history.deliveries.seal_breaks(node.name)
        node.crash()
        self._clock.after(seconds, node.start)
        self._mark([node], seconds)

    def reboot_node(self, rank, seconds):
        if (node := self._rng.choice(self._world.nodes)).process.alive:
            self.reboot(node, seconds)

    def reboot_slowly(self, rank, seconds):
        self.reboot_node(rank, self._rng.choice(DOWNTIMES_S))

    def reboot_store(self, rank, seconds):
        """No log is whole afterwards, and one node is back later than the others."""
        late = self._rng.choice(self._world.nodes)
        for node in self._world.nodes:
            if node.process.alive:
                self.reboot(node, seconds + self._rng.choice(DOWNTIMES_S) * (node is late))

    def cut_power(self, rank, seconds):
        if (node := self._rng.choice(self._world.nodes)).process.alive:
            self.reboot(node, seconds)
            self._world.history.deliveries.node_put_back(node.name, 0)
            node.lose_power()

    def reboot(self, node, seconds):
        self.restart_now(node, seconds)
        node.reboot()
        self._world.history.deliveries.seal_breaks(node.name)
        self._world.history.clocks.timer_lag_s += min(self._clock.now, NOTES_APART_S) + seconds

    # A drive's trouble touches no operation: it may only make an evicted block miss.

    def slow_drive(self, rank, seconds):
        for drive in self._some_drive(seconds):
            drive.slow_down(seconds, self._rng.choice((0.05, 0.4, 1.5)))

    def hang_drive(self, rank, seconds):
        for drive in self._some_drive(seconds := self._long(seconds)):
            drive.hang(seconds)

    def fill_drive(self, rank, seconds):
        for drive in self._some_drive(seconds):
            drive.fail(("write", "resize"), seconds, errno.ENOSPC)

    def fail_drive_writes(self, rank, seconds):
        for drive in self._some_drive(seconds):
            drive.fail(self._rng.choice((["write"], ["sync"])), seconds)

    def fail_drive_reads(self, rank, seconds):
        for drive in self._some_drive(seconds):
            drive.fail(self._rng.choice((["read"], ["read", "write", "sync"])), seconds)

    def damage_drive(self, rank, seconds):
        for drive in self._some_drive(0, is_damaged=True) * self._rng.choice((1, 10, 50)):
            drive.rot()

    def _some_drive(self, seconds, is_damaged=False):
        """A list of one, if the nodes have drives."""
        drives = (node := self._rng.choice(self._world.nodes)).drives
        over_s = inf if is_damaged else self._clock.now + seconds
        self._world.history.drive_faults.append(Fault({node.name}, self._clock.now, over_s))
        self.end_s = max(self.end_s, self._clock.now + seconds * bool(drives))
        return drives and [self._rng.choice(drives)]

    def lose_log(self, rank, seconds):
        if (node := self._rng.choice(self._world.nodes)).process.alive:
            self.restart_now(node, seconds)
            self._world.history.deliveries.seal_breaks(node.name)
            node.lose_log()

    def restore_snapshot(self, rank, seconds):
        self.put_node_back(rank, seconds, self._rng.choice(SNAPSHOTS))

    def put_node_back(self, rank, seconds, kind="copy"):
        """After so long, it starts again from a backup that is made now."""
        node = self._rng.choice(self._world.nodes)
        if node not in self._backed_up and self._world.capacity_bytes <= MAX_BACKUP_BYTES:
            self._clock.after(seconds, self.back_up(node, kind))
            self.end_s = max(self.end_s, self._clock.now + seconds + RESTORE_S)

    def back_up(self, node, kind="copy"):
        """Returns what puts the node back to its present state. Other kinds are in SNAPSHOTS."""
        backup, made_s = node.back_up(), self._clock.now
        self._backed_up.add(node)

        def put_back():
            self._backed_up.remove(node)
            if node.process.alive:
                self._clock.note("FAULT", node.name, f"is put back to {made_s:.4f} s")
                self.restart_now(node, RESTORE_S)
                self._world.history.deliveries.node_put_back(node.name, made_s)
                self._world.history.counts["nodes put back"] += 1
                self._world.history.deliveries.seal_breaks(node.name)
                node.restore(backup, is_snapshot=kind in SNAPSHOTS)
                if kind == "machine":
                    node.reboot()
                # Its timer goes on from the backup's note, if that is of another boot.
                self._world.history.clocks.timer_lag_s += self._clock.now

        return put_back

    def lead_address_away(self, rank, seconds):
        """A node's address leads to an empty one for a while, and then back. The node notices
        nothing. Links that are open may stay so, and then the ranks talk to different nodes."""
        world, deliveries = self._world, self._world.history.deliveries
        if (node := self._rng.choice(world.nodes)).name in self._network.leads_to:
            return
        name = f"{node.name}-stand-in{len(self._stands_for)}"
        stand_in = NodeHost(self._network, name, world.capacity_bytes, durable=False)
        self._stands_for[name], self._network.leads_to[node.name] = node, name
        deliveries.address_leads_away(node.name, name, seconds)
        kept_share = self._rng.choice((0, 0, 0.5))
        for link in list(node.process.links):
            if not self._clock.chance(kept_share):
                link.reset()

        def lead_back():
            del self._network.leads_to[node.name]
            deliveries.node_dies(stand_in.process)
            deliveries.node_put_back(name, 0)
            stand_in.crash()
            self._mark([node], 0.3)

        self._clock.after(seconds, lead_back)
        self._mark([node], seconds + 0.3)

    def cut_from_node(self, rank, seconds):
        node = self._rng.choice(self._world.nodes)
        self._network.cut(*self._rng.sample((rank.name, node.name), 2), seconds)
        self._mark([rank, node], seconds)

    def cut_from_store(self, replica, seconds):
        for rank in replica.ranks:
            for node in self._world.nodes:
                self._network.cut(rank.name, node.name, seconds)
                self._mark([rank, node], seconds)

    def long_node_pause(self, rank, seconds):
        self.pause_node(rank, self._long(seconds))

    def stall_link(self, rank, seconds):
        """One link to a node stops in one direction, while the others go on."""
        if links := [link for link in rank.executor.links if link.purpose == PURPOSE]:
            link = self._rng.choice(links)
            self._rng.choice((link, link, link.other)).stall(seconds)
            self._mark(self._ends(link), seconds)

    def throttle_node(self, rank, seconds):
        node, blocks_per_s = self._rng.choice(self._world.nodes), self._rng.choice((2, 10, 100))
        self._network.throttle([node.name], blocks_per_s * self._world.setup.block_bytes)
        self._clock.after(seconds, self._network.unthrottle, node.name)
        self._ail(node, seconds)

    def corrupt_slice(self, rank, seconds):
        self._corruptions += 1

    def strand_link(self, rank, seconds):
        """Slices that are about to be sent arrive long after their link has been replaced."""
        self._strandings.append(seconds)

    def reset_at_verdict(self, rank, seconds):
        def strike(link, sender):
            self._reset(link)

        self._verdict_ambushes += [strike] * self._rng.choice((1, 3))

    def cut_at_verdict(self, rank, seconds):
        def strike(link, sender):
            cut_s = self._long(seconds) if self._clock.chance(0.3) else seconds
            for rank in sender.replica.ranks:
                self._network.cut(rank.name, link.other.process.host, cut_s)
                self._mark([rank, self._ends(link)[1]], cut_s)

        self._verdict_ambushes.append(strike)

    def crash_at_verdict(self, rank, seconds):
        """The rank that tells the node dies, or its whole replica does, before the node hears."""

        def strike(link, sender):
            self._reset(link)
            for victim in sender.replica.ranks if self._clock.chance(0.3) else [sender]:
                self._clock.after(0, self._ambush_with, ["crash_now"], victim, seconds)

        self._verdict_ambushes.append(strike)

    def crash_after_report(self, rank, seconds):
        """A replica gives up waiting for its node, reports, and dies before the node hears."""

        def strike(link, sender):
            self._reset(link)
            for victim in sender.replica.ranks:
                self._network.cut(victim.name, link.other.process.host, 1.5)
                self._mark([victim, self._ends(link)[1]], 1.5)
                self._clock.after(1, self._ambush_with, ["crash_now"], victim, seconds)

        self._verdict_ambushes.append(strike)

    def _spy(self, link, frame):
        """Strike at moments that a fault at a random time would seldom hit."""
        tag = frame.tag
        is_ranks_verdict = tag == SETTLE_TAG and hasattr(link.process, "rank")  # nodes pass some on
        if link.purpose != PURPOSE:
            if self._seal_ambushes and tag in SEAL_TAGS and self._clock.chance(0.2):
                self._seal_ambushes -= 1
                victim = self._rng.choice(link.process.rank.replica.ranks)
                self._clock.after(0, self._ambush, victim, self._rng.choice(DURATIONS_S))
        elif self._corruptions and frame.sums:
            self._corruptions -= 1
            self._corrupt(link, frame)
        elif self._strandings and tag == PUT_TAG:
            seconds = self._strandings.pop()
            self._clock.note("FAULT", "strands a link of", link.process.host, f"{seconds:.3f} s")
            link.strand(seconds)
            self._mark(self._ends(link), 0.3)
        elif self._verdict_ambushes and is_ranks_verdict and self._clock.chance(0.5):
            strike = self._verdict_ambushes.pop()
            self._clock.note("FAULT", "strikes as", link.process.host, "sends a verdict")
            strike(link, link.process.rank)

    def _corrupt(self, link, frame):
        frame.take_slices()
        if write := self._world.history.write_in(frame.first_slice()):
            self._clock.note("FAULT", "damages", write)
            self._world.history.corrupted.setdefault(write, self._clock.now)
            data = frame.data = bytearray(frame.data)
            data[self._rng.randrange(frame.sizes[0] if frame.sizes else frame.slice_bytes)] ^= 1
            self._mark(self._ends(link), 0)

    def _long(self, seconds):
        return self._rng.choice(LONG_S) if self._may_last_long else seconds

    def _ambush(self, rank, seconds):
        self._ambush_with(["pause", "partition", "cut_one_path", "crash_now"], rank, seconds)

    def _ambush_with(self, kinds, rank, seconds):
        if self._armed and rank.serving:
            self.strike(self._rng.choice(kinds), rank, seconds)

    def _doom_executor(self, rank, kill):
        self._doom(rank.executor, crashpoints.EXECUTOR_POINTS, lambda: kill(rank))

    def _doom(self, process, points, kill):
        """Kill it now, at a named step, or after some number of function calls."""
        if not process.alive:
            return
        if self._clock.chance(0.3):
            kill()
        elif self._clock.chance(0.5):
            process.doom = (self._rng.choice(points), kill)
        else:
            process.doom = (self._rng.randint(1, self._rng.choice((100, 500))), kill)

    def _kill_rank(self, rank, alone=False):
        """If it dies `alone`, an executor that it shares outlives it."""
        delay_s = self._rng.choice(RESTART_DELAYS_S)
        self._clock.note("FAULT", rank.name, f"dies for {delay_s} s")
        if rank.up:
            others = [each for each in rank.replica.sharing_with([rank]) if each is not rank]
            if alone and any(each.up for each in others):
                rank.die(delay_s)
            else:
                rank.crash(delay_s, silent=not others and self._clock.chance(0.3))
            self._mark([rank], delay_s + SUSPECT_S * rank.keeper.alive, [rank])
        else:
            self._kill_executor(rank)

    def _kill_machine(self, rank):
        delay_s, silent = self._rng.choice(RESTART_DELAYS_S), self._clock.chance(0.5)
        self._clock.note("FAULT", rank.host, f"is lost with all its ranks for {delay_s} s")
        rank.machine.replace_executor(silent_s=delay_s * silent)
        for each in rank.replica.sharing_with([rank]):
            if each.up:
                each.crash(delay_s + self._rng.uniform(0, 0.1))
        self._mark([rank], delay_s + 0.1, [rank])

    def _kill_executor(self, rank):
        self._clock.note("FAULT", rank.name, "loses its executor")
        rank.keeper.lose_executor(self._rng.uniform(0.001, 0.1))
        self._mark([rank], 0.1)

    def _kill_keeper(self, rank):
        self._clock.note("FAULT", rank.name, "loses its executor and keeper")
        others = [each for each in rank.machine.keepers if each is not rank.keeper]
        for keeper in (rank.keeper, *self._rng.sample(others, self._rng.randint(0, len(others)))):
            keeper.kill()
        self._mark([rank], 1.5)

    def _reset(self, link):
        link.reset()
        self._mark(self._ends(link), 0.3)

    def _ends(self, link):
        hosts = {host.name: host for host in (*self._world.ranks, *self._world.nodes)}
        hosts |= self._stands_for
        return hosts[link.process.host], hosts[link.other.process.host]

    def _mark(self, hosts, seconds, impaired=()):
        """The `impaired` ranks may not reach their peers."""
        checks, history, now = self._world.checks, self._world.history, self._clock.now
        for replica in self._world.replicas:
            if all(host in replica.ranks or host in self._world.nodes for host in hosts):
                checks.last_fault_s[replica] = now
        names = sorted({host.host for host in hosts})
        self._clock.note("FAULT", "touches", *names, f"until {now + seconds:.4f} s")
        history.faults.append(Fault(set(names), now, now + seconds))
        self.end_s = max(self.end_s, now + seconds)
        for rank in impaired and impaired[0].replica.sharing_with(impaired):
            checks.impaired_until_s[rank] = max(checks.impaired_until_s[rank], now + seconds)


KINDS = [
    "pause",
    "partition",
    "long_partition",
    "cut_one_path",
    "lose_packets",
    "slow_down",
    "reset_link",
    "crash_rank",
    "crash_rank",
    "crash_executor",
    "crash_executor",
    "crash_keeper",
    "crash_many",
    "crash_now",
    "crash_machine",
    "crash_successors",
    "freeze_executor",
    "restart_one_by_one",
    "close_without_executor",
    "close_rank",
    "leave_behind",
    "leave_behind",
    "leave_behind",
    "pause_node",
    "long_node_pause",
    "restart_node",
    "freeze_node",
    "reboot_node",
    "put_node_back",
    "lead_address_away",
    "cut_from_node",
    "stall_link",
    "strand_link",
    "throttle_node",
    "corrupt_slice",
    "reset_at_verdict",
    "cut_at_verdict",
    "crash_at_verdict",
    "crash_after_report",
]
STORE_KINDS = [
    "lose_rack",
    "lose_rack",
    "cut_between_nodes",
    "stutter_node",
    "lose_packets_of_node",
]
MACHINE_KINDS = ["reboot_slowly", "reboot_store", "restore_snapshot", "freeze_rank"]
HARMLESS_TO_DISKS = (
    "slow_drive",
    "hang_drive",
    "fill_drive",
    "fail_drive_writes",
    "fail_drive_reads",
)
DISK_KINDS = [*HARMLESS_TO_DISKS, "damage_drive", *["cut_power"] * 3]
