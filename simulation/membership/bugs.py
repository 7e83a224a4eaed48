"""One planted bug for each rule, with the story that must catch it and the promise that breaks."""

from functools import partial

from kvpact.cluster.map import editor, shares, silences
from kvpact.cluster.node import handover, member, rounds
from kvpact.cluster.operator import confirmations
from kvpact.cluster.rank import follower
from kvpact.executor.transfer import verdicts
from kvpact.node.copy import copier
from kvpact.node.disk.drive import Drive
from kvpact.node.index import index
from kvpact.node.index.wipe import MemoryWipe
from kvpact.protocol.revocations import Log
from simulation.bugs import _edit as edit
from simulation.membership import stories

# fmt: off
BUGS = {
    "giver deletes what it has only sent": (
        stories.handovers, "lost", copier.Copier, "_carry",
        "if lot.pieces:",
        "if (w := [writes[left[at]] for at in lot.numbers])"
        " and not self.shelf.drop(w, self.shelf.terms(w)):",
    ),
    "giver keeps what it has given": (
        stories.old_directory, "recovery", handover.Giver, "_hand",
        "self._shelf.drop(done, terms)", "pass",
    ),
    "giver leaves a write in doubt behind": (
        stories.lost_verdict, "lost", handover.Giver, "_look_for_strays",
        "if write not in self._copied", "if False",
    ),
    "verdict stays with its address": (
        stories.swap, "hidden", verdicts.Verdicts, "replaced",
        "not self._nodes.backend.maps", "True",
    ),
    "map lists no holder": (
        stories.planned, "hidden", shares.Draft, "finish",
        "for name, held in self._holdings.items():", "for name, held in ():",
    ),
    "holder says at once that it is clean": (
        stories.planned, "hidden", handover.Giver, "report", "if self.is_idle:", "if True:",
    ),
    "evicted node is forgotten": (
        stories.missed_retirement, "retire", editor, "_evict",
        "volume.address in taken and not volume.has_directory", "True",
    ),
    "evicted node is owed nothing": (
        stories.comeback, "steady map", shares.Draft, "evict", "is_owed=True", "False",
    ),
    "node that has only lost etcd is evicted": (
        stories.nuisance, "steady map", editor, "_running", "answered | ", "",
    ),
    "minority evicts": (
        stories.minority, "steady map", editor, "_is_outnumbered",
        "len(unreached) <= len(running)", "True",
    ),
    "minority's count goes on": (
        stories.minority, "steady map", silences.Silences, "note",
        "_outnumbered_s = now", "_outnumbered_s = now - RECOVERY_S + 0.1",
    ),
    "half may not evict": (
        stories.power_cut, "recovery", editor, "_is_outnumbered",
        "len(unreached) <= len(running)", "len(unreached) < len(running)",
    ),
    "replacements wait for the dead": (
        stories.replaced, "recovery", editor, "_is_outnumbered", "return any(", "return 1 or any(",
    ),
    "one editor's word evicts": (
        stories.blind_editors, "steady map", editor.MapEditor, "propose", "snapshot.running", "()",
    ),
    "polled node gets no time to turn to etcd": (
        stories.blind_editors, "steady map", silences.Silences, "overdue", "UNVOUCHED_S", "0",
    ),
    "twin of a node with no record takes over": (
        stories.STORIES["large_twins"], "one process", rounds.Rounds, "_register",
        "not self._lease", "0",
    ),
    "outage of etcd counts as silence": (
        stories.straggler, "steady map", silences.Silences, "note",
        "now - self._now > ALIVE_TTL_S", "False",
    ),
    "planned restart counts as a crash": (
        stories.nuisance, "steady map", editor.MapEditor, "propose",
        "n not in snapshot.restarting", "True",
    ),
    "refused connections are ignored": (
        stories.breaks, "recovery", silences.Finding, "rules_out", "self.refused or ", "",
    ),
    "silent node is not awaited": (
        stories.breaks, "steady map", silences.Silences, "overdue",
        "_outnumbered_s) > RECOVERY_S", "_outnumbered_s) > CRASH_S",
    ),
    "leaver goes once it owns nothing": (
        stories.crossing, "lost", shares.Draft, "has_blocks", " or self._holdings.get(name)", "",
    ),
    "moved node keeps its old address": (
        stories.rollout, "recovery", shares.Draft, "admit",
        "self.members[name] = volume", "self.members.setdefault(name, volume)",
    ),
    "starting node does not wait for the log": (
        stories.old_directory, "revoked", member.Member, "_check_caught_up",
        "if has_most or", "if True or",
    ),
    "log is not put back into etcd": (
        stories.restore, "revoked", rounds.Rounds, "_round", "self._write_log(view)", "pass",
    ),
    "map is not put back into etcd": (
        stories.quiet_restore, "steady map", rounds.Rounds, "_put_back",
        "if latest is None:", "if True:",
    ),
    "ranks' later map is ignored": (
        stories.forgetful, "recovery", member.Member, "answer", "self._latest = known", "pass",
    ),
    "nodes do not pass the map on": (
        stories.last_map, "no etcd", member.Member, "_consult",
        "self._hear_map(news.packed_map)", "pass",
    ),
    "twin takes over": (
        stories.twins, "one process", rounds.Rounds, "_register",
        "found.record and found.record.process == rival.process", "False",
    ),
    "another node's word counts as a confirmation": (
        stories.missed_retirement, "retire", confirmations, "_recognize",
        "not is_from(volume, news):",
        "not (record := finding_of(news).record) or not (volume := record.volume):",
    ),
    "rank never asks etcd again": (
        stories.replaced, "recovery", follower.Follower, "tick",
        "now > self._look_s", "not self.version",
    ),
    "erasure revokes nothing": (
        stories.erasure, "erased", Log, "erases",
        "write.era < self.eras.get(write.tenant, 0)", "False",
    ),
    "new write gets the first era": (
        stories.erasure, "lost", index.Index, "begin",
        "if offload.terms and self._are_revoked(origin, [first_stamp(offload.tag)]):",
        "if not (origin := origin._replace(era=0)):",
    ),
    "free memory is not wiped": (
        stories.erasure, "wiped", MemoryWipe, "_in_gaps",
        "self._memory,", "memoryview(bytearray(self._memory)),",
    ),
    "drive is not wiped": (stories.erasure, "wiped", Drive, "zero", ".startswith(found)", ""),
}
# fmt: on


def planted(name):
    """The bug as a context manager's factory, the promise, and a function that runs a seed."""
    story, promise, *change = BUGS[name]
    return partial(edit, *change), promise, partial(stories.simulate, story=story)
