"""Bugs to plant, to show that the checks can fail. Each is a context manager.

Each takes one safeguard out of the shipped code. If that code moves, planting the bug raises.
"""

import inspect
import sys
import textwrap
import time
from array import array
from contextlib import contextmanager
from itertools import count
from math import inf
from unittest.mock import patch

from msgspec.structs import replace

from kvpact import Executor, Kind
from kvpact.agreement import log, member, tally
from kvpact.agreement.member import Member
from kvpact.agreement.messages import Phase, Tail
from kvpact.agreement.saved import Saved
from kvpact.agreement.seal import Seal
from kvpact.backends import store_date
from kvpact.backends.native.stripes import Stripes
from kvpact.backends.store_date import Span, StoreDate
from kvpact.client import calls, executor
from kvpact.client.calls import OpenCalls
from kvpact.client.generations import Generations
from kvpact.client.names import UsedNames
from kvpact.executor import intake
from kvpact.executor.matching.answers import Answers
from kvpact.executor.matching.walk import Walk
from kvpact.executor.operations import life
from kvpact.executor.operations.tasks import Tasks
from kvpact.executor.recovery import Recovery
from kvpact.executor.replica.peers import Peers
from kvpact.executor.replica.roll_call import RollCall
from kvpact.executor.service import Service
from kvpact.executor.transfer.holds import Holds
from kvpact.executor.transfer.log_exchange import LogExchange
from kvpact.executor.transfer.nodes import Nodes
from kvpact.executor.transfer.transfers import Transfers
from kvpact.executor.transfer.verdicts import Verdicts
from kvpact.ipc.outcomes import ALL_CALLS, Outcome, Outcomes
from kvpact.ipc.records import Cancel, Recovered
from kvpact.keys.forms import is_placed
from kvpact.node.copy.copier import Copier
from kvpact.node.disk import layout
from kvpact.node.disk.index import DriveIndex
from kvpact.node.disk.tier import Tier
from kvpact.node.eviction import policy as eviction
from kvpact.node.index.index import Index
from kvpact.node.index.published import Published
from kvpact.node.link.gauges import Path
from kvpact.node.link.turns import Turns
from kvpact.node.quarantine.withholding import Quarantine
from kvpact.node.serve import foreign_bans
from kvpact.node.serve.amendments import Amending
from kvpact.node.serve.clients import Clients
from kvpact.node.serve.dates import Dates
from kvpact.node.serve.foreign_bans import ForeignBans
from kvpact.node.serve.logs import Logs
from kvpact.node.volume.timer import Timer
from kvpact.node.volume.volume import NoVolume
from kvpact.protocol import codes, keeping
from kvpact.protocol.clocks import Filter
from kvpact.protocol.messages import PENDING
from simulation.drive import Drive


def _edit(owner, name, old, new):
    """Replace one piece of a method's source."""
    method = getattr(owner, name)
    source = textwrap.dedent(inspect.getsource(method))
    if source.count(old) != 1:
        raise LookupError(f"{method.__qualname__} does not have {old!r} exactly once")
    defined = {}
    exec(source.replace(old, new), vars(sys.modules[method.__module__]), defined)
    return patch.object(owner, name, defined[name])


def _wrap(owner, name, wrapper):
    """`wrapper` is given the method, and then its arguments."""
    method = getattr(owner, name)
    return patch.object(owner, name, lambda *args, **named: wrapper(method, *args, **named))


def _disable(owner, name):
    return patch.object(owner, name, lambda *args: None)


# Agreement.


def report_before_majority():
    return patch.object(log, "majority", lambda size: 1)


def takeover_drops_accepted():
    """The proposer trusts its own log and ignores those of its peers."""

    def careless(on_promise, seal, promise):
        return on_promise(seal, replace(promise, tail=seal._log.tail()))

    return _wrap(Seal, "on_promise", careless)


@contextmanager
def restarted_rank_votes():
    """A restarted rank takes part in the seal of its old epoch, and its peers let it."""

    def rejoin(on_other_epoch, own, peer, status, now):
        if status.phase is Phase.SEALING and not own.roster:
            own.phase, own.roster = Phase.RUNNING, status.roster
            own.epoch = member.epoch_id(status.roster)
            own._freeze("restarted", now)
        else:
            on_other_epoch(own, peer, status, now)

    def trust_all(pursue_seal, own, now):
        with patch.object(own, "_replaced", set()):
            pursue_seal(own, now)

    with (
        _wrap(Member, "_on_other_epoch", rejoin),
        _wrap(Member, "_pursue_seal", trust_all),
        _disable(Member, "_reject"),
    ):
        yield


def hit_ignores_write_ids():
    return _edit(tally, "_name_writes", "len({v.stamps for v in votes}) <= 1", "True")


def successor_invents_failed():
    def guess(settle, own, tail, now):
        settle(own, Tail(own.applied, []) if tail and own._is_inherited else tail, now)

    return _wrap(Member, "_settle", guess)


def silence_goes_unnoticed():
    """Neither a silent rank nor an operation that it holds up ends the epoch."""
    return patch.object(member, "SUSPECT_S", 60)


def silent_links_are_kept():
    return _disable(Peers, "drop_silent")


# Ranks that share an executor.


def _unsaved(condition):
    def choosy(put, outcomes, handle, outcome):
        if not condition(outcome):
            put(outcomes, handle, outcome)

    return _wrap(Outcomes, "put", choosy)


def verdict_is_not_saved():
    return _unsaved(lambda outcome: outcome.codes)


def vote_is_not_saved():
    return _unsaved(lambda outcome: not outcome.codes)


def closing_rank_gives_up():
    return patch.object(calls, "last_results", lambda *_: [Recovered(ALL_CALLS, codes.UNDECIDED)])


def closing_rank_invents_failed():
    return patch.object(calls, "last_results", lambda *_: [])


def absent_ranks_lose_their_verdicts():
    def tidy(pass_on, recovery):
        pass_on(recovery)
        for handle, outcome in recovery._outcomes.inherited.items():
            if outcome.codes:
                recovery._outcomes.remove(handle)

    return _wrap(Recovery, "pass_on", tidy)


def successor_is_a_stranger():
    return _disable(Member, "_succeed")


def successor_lacks_the_log():
    return _disable(Saved, "extend")


def members_weigh_alike():
    def by_members(note_held, leader, *args):
        note_held(leader, *args)
        accepted = sorted(leader._accepted)
        leader._commit = max(leader._commit, accepted[-log.majority(len(accepted))])

    return _wrap(log.Leader, "note_held", by_members)


def calls_are_not_compared():
    """They need only have the same id, and equally many keys."""
    return patch.object(intake, "_common", lambda call: (call.kind, call.op_id, len(call.lengths)))


def stripes_outlast_their_operation():
    return _edit(Stripes, "withdraw", "(self._first, *self.links)", "(self._first,)")


# Calls without ids, and generations.


@contextmanager
def labels_are_ignored():
    """Calls with the same kind and keys are paired in the order made."""

    def by_keys(name, executor, kind, label, *call):
        return name(executor, kind, "", *call)

    with _wrap(Executor, "_name", by_keys), _disable(UsedNames, "check"):
        yield


def ids_repeat_across_epochs():
    """An operation that outlasts its epoch is entered among the next one's."""

    def careless(join, service):
        join(service)
        for operation in service.operations.open.values():
            service.operations._save(operation, Outcome(operation.id, operation.handles))

    return _wrap(Service, "_join", careless)


def current_name_is_accepted():
    return _disable(Generations, "check_fresh")


def return_forgets_the_visit():
    return _edit(Generations, "is_current", "self._left_visits.isdisjoint(visits)", "True")


def ranks_keep_their_own_visit():
    draws = count()

    def unagreed(match_result, verdict):
        result = match_result(verdict)
        result.plan.visit = next(draws)
        return result

    return _wrap(life, "match_result", unagreed)


def submit_sleeps():
    def sleepy(submit, *args, **named):
        time.sleep(0.003)
        return submit(*args, **named)

    return _wrap(Executor, "_submit", sleepy)


# The way to the store.


def long_offload_is_not_held():
    return patch.object(Holds, "due", lambda *args: {})


def verdict_is_sent_once():
    def forget(send_verdict, nodes, state, notice):
        send_verdict(nodes, state, notice)
        nodes._loop.before_sleep.append(lambda: nodes._acknowledged(state, notice))

    return _wrap(Nodes, "_send_verdict", forget)


def old_links_are_obeyed():
    return _edit(Clients, "add", "number < serial.number", "False")


def only_the_leader_publishes():
    def reticent(give, verdicts, task, verdict):
        if not (verdicts._nodes._ranks[0] and codes.any_yes(verdict)):
            give(verdicts, task, verdict)

    return _wrap(Verdicts, "give", reticent)


def successor_tells_no_node():
    return _edit(Verdicts, "tick", "self._send(tag)", "del self._debts[tag]; self._remove(tag)")


def only_the_sender_aborts():
    """Of ranks that share a shard, those that sent no slices keep a failure to themselves."""

    def reticent(give, verdicts, task, verdict):
        if task.step or codes.any_yes(verdict):
            give(verdicts, task, verdict)

    return _wrap(Verdicts, "give", reticent)


def sender_does_not_wait_for_its_twins():
    return patch.object(RollCall, "answer", lambda roll_call, _, all_present: all_present())


def stuck_replica_holds_its_writes():
    return _edit(Transfers, "tick", "if verdicts_can_come:", "if True:")


@contextmanager
def reloads_have_no_priority():
    lead = "max(flying_bytes + lead_bytes, least_turns * self.path.turn_bytes)"
    with _edit(Turns, "_least_window_bytes", lead, "0"), _disable(Turns, "_can_stay_behind"):
        yield


def silent_node_goes_unnoticed():
    return _edit(Nodes, "_check", "node.silent_s > NODE_SILENCE_S", "False")


def walk_ignores_forks():
    return _edit(Answers, "heads", "self.forks", "set()")


def walk_leaves_a_home_that_awaits_a_verdict():
    return _edit(Walk, "_awaited", "if near and", "if False and")


def continued_walk_ignores_earlier_forks():
    return _edit(Answers, "heads", "self.forks", "{f for f in self.forks if f >= self.start}")


# Work that fails for no reason.


@contextmanager
def _failing(code, condition):
    """Every call that meets the condition is voted down as it is made, with this code."""
    doomed = set()

    def doom(accept, calls, submission, submit):
        accepted = accept(calls, submission, submit)
        if accepted and condition(submission, submit):
            doomed.add(submission)
            calls.send(Cancel(submission._handle))
        return accepted

    def rename(decide, calls, handle, verdict, *rest):
        if calls.undecided.get(handle) in doomed:
            verdict = verdict.replace(codes.whole(codes.CANCELLED), codes.whole(code))
        decide(calls, handle, verdict, *rest)

    with _wrap(OpenCalls, "accept", doom), _wrap(OpenCalls, "_decide", rename):
        yield


def deadlines_are_ignored():
    return patch.object(executor, "checked_deadline", lambda deadline_s, now_ns: 0)


def deadlines_come_at_once():
    return patch.object(executor, "checked_deadline", lambda deadline_s, now_ns: now_ns)


def every_match_fails():
    return _failing(codes.NODE_UNHEALTHY, lambda call, _: call.kind is Kind.MATCH)


def every_call_without_an_id_fails():
    return _failing(codes.PEER_LATE, lambda call, _: call.op_id is None)


def every_placed_offload_fails():
    return _failing(
        codes.NODE_UNHEALTHY, lambda call, _: call.kind is Kind.OFFLOAD and is_placed(call.keys[0])
    )


def every_placed_reload_is_shed():
    return _failing(
        codes.OVERLOADED, lambda call, _: call.kind is Kind.RELOAD and is_placed(call.keys[0])
    )


def every_offload_meets_a_rival():
    return _failing(codes.RIVAL_WRITE, lambda call, _: call.kind is Kind.OFFLOAD)


# The node.


def served_before_publish():
    """A write is published as soon as it is complete."""

    def eager(staged, index, arrival, sums):
        outcome, offload = staged(index, arrival, sums), arrival.staging.offload
        if outcome == codes.whole(codes.STORED) * offload.count:
            index.settle(offload.tag, outcome)
        return outcome

    return _wrap(Index, "staged", eager)


def expiry_drops_complete_writes():
    return patch.object(Index, "_orphan", Index.abandon)


def _drop_published(index, staging):
    blocks = [block for writes in staging.distinct_writes() for block in writes.ids]
    index.published.drop(blocks, array("Q", [0]) * len(blocks))


def failed_write_drops_the_stored_one():
    def careless(settle, index, tag, verdict):
        if tag in index._by_tag and codes.STORED not in verdict:
            _drop_published(index, index._by_tag[tag])
        settle(index, tag, verdict)

    return _wrap(Index, "settle", careless)


def expiry_drops_the_stored_write():
    def careless(orphan, index, staging):
        _drop_published(index, staging)
        orphan(index, staging)

    return _wrap(Index, "_orphan", careless)


def uneven_path_is_taken_for_slow():
    return _edit(Path, "arrived", "if flying_bytes > size_bytes and took_s > 0:", "if False:")


def restart_forgets_writes_in_doubt():
    def forgetful(start, index, now):
        for staging in list(index._stagings.values()):
            index.abandon(staging)

    return _wrap(Index, "start", forgetful)


def later_doubt_hides_a_prefix():
    """A node says that it has nothing of a chain if it has given up waiting for a later block."""

    def timid(holdings, *args, **named):
        held, tags = holdings(*args, **named)
        return (bytes(len(held)) if PENDING in held else held), tags

    return _wrap(Index, "holdings", timid)


def nodes_find_nothing():
    return patch.object(
        Index, "find", lambda _, ids, *rest, **named: (bytes([codes.ABSENT]) * len(ids), [])
    )


def eviction_has_no_floor():
    return patch.object(eviction, "FLOOR_SHARE", 0)


# Exact keys.


def exact_keys_take_any_write():
    """Neither the node nor the reader is told which write is wanted."""
    return _edit(Tasks, "build", 'b"" if call.kind == OFFLOAD else call.wanted', 'b""')


_RESTAMPED = (  # the stamp is mixed into the sums
    "move_to(manner.place, piece); piece.stamps, piece.sums = (bytes(b ^ (n % 8 == 5) "
    "for n, b in enumerate(each)) for each in (piece.stamps, piece.sums))"
)


def copies_get_new_stamps():
    return _edit(Copier, "_send", "move_to(manner.place, piece)", _RESTAMPED)


def later_write_replaces_the_earlier():
    return patch.object(Published, "_superseded_among", lambda *args: [])


def exact_keys_wait_for_the_verdict():
    return _disable(Index, "_in_doubt_with")


def write_in_doubt_hides_the_stored_one():
    def timid(find, index, blocks, order, wanted=None, *rest, **named):
        unseen = [bytes(len(block)) if block in index._in_doubt else block for block in blocks]
        return find(index, blocks if wanted else unseen, order, wanted, *rest, **named)

    return _wrap(Index, "find", timid)


# The log of revocations.


def node_keeps_revoked_blocks():
    return patch.object(Published, "drop_ended", lambda *args: False)


def node_does_not_save_its_log():
    return _disable(NoVolume, "append_log")


def restored_node_withholds_nothing():
    return _disable(Quarantine, "resume")


def seal_counts_no_bans():
    return _disable(Quarantine, "note_bans")


def node_tells_no_rank():
    """So a rank learns of a revocation only when it next opens a link."""
    return _edit(Logs, "_count_as_saved", "range(0, len(new), PAGE_ENTRIES)", "()")


def rank_brings_no_log():
    return _disable(LogExchange, "_bring")


def notice_hides_nothing():
    return _disable(ForeignBans, "hides")


def node_gives_no_notice():
    return _disable(ForeignBans, "tell")


def foreign_ban_enters_the_log():
    return patch.object(foreign_bans, "notice", lambda source, ban: ban)


def notice_outlasts_its_node():
    return _edit(ForeignBans, "_witnesses", "if is_emptied and", "if False and")


def rank_does_not_save_its_log():
    return _edit(LogExchange, "_merge", "if self._copy:", "if False:")


# Expiry.


def longer_write_is_a_hit():
    return _edit(Amending, "_find_outlasting", "self._wanted.expires_s", "1e99")


def write_outlasts_its_own_life():
    """As if a call's time counted from long before it."""
    return _edit(
        Amending, "_find_outlasting", "self._wanted.expires_s", "self._wanted.expires_s - 5"
    )


def later_call_ends_a_longer_write():
    def drop(answer, amending, may_wait):
        published = amending._index.published
        for block, stamp in sorted(amending._outlasting):
            published.drop([block], array("Q", [stamp]))
            if published.below:
                published.below.discard([block], [stamp])
        return answer(amending, may_wait)

    return _wrap(Amending, "__call__", drop)


def writes_end_early():
    return patch.multiple(keeping, LEAD_SHARE=0.999, MOST_LEAD_S=inf)


# Clocks.


def no_date_hides_a_write():
    return _disable(Dates, "may_have_ended")


def store_date_is_the_executors_own():
    middle = patch.object(StoreDate, "_middle", lambda own, _: Span(*[own._own_lead_s] * 2))
    return _with_no_witness(middle)


@contextmanager
def _with_no_witness(guess):
    """Witnesses make up for any wrong guess."""
    with guess, patch.object(store_date, "half_of", lambda machines: 1):
        yield


def reads_go_by_the_earlier_date():
    return _with_no_witness(patch.object(store_date, "median_high", store_date.median_low))


def write_takes_a_date_in_doubt():
    return patch.object(Filter, "is_sure", True)


def store_date_is_always_in_doubt():
    return patch.object(Filter, "is_sure", False)


def one_date_puts_the_others_in_doubt():
    return patch.object(store_date, "half_of", lambda machines: machines)


def node_trusts_a_frozen_executors_date():
    return _with_no_witness(patch.object(Dates, "date_s", lambda _, accepted: accepted.date_s))


def timer_follows_the_date():
    return patch.object(Timer, "now", lambda timer: timer._date())


# The disk tier.


def drive_is_never_synced():
    return _disable(Drive, "sync")


def drive_keeps_no_log():
    return _disable(Tier, "save")


@contextmanager
def drive_serves_revoked_blocks():
    unchecked = _edit(Published, "bring_back", "if self.lifetimes.has_ended(", "if False and (")
    with _disable(DriveIndex, "has_ended"), unchecked:
        yield


def reads_from_a_drive_are_not_checked():
    return patch.object(layout, "_block_check", lambda *_: bytes(8))


def node_waits_for_its_drive():
    def on_the_loop(run, drive, process, call, done):
        process.pause(drive._hung_until_s - process.clock.now)
        run(drive, process, call, done)

    return _wrap(Drive, "_run", on_the_loop)


def drive_mixes_up_the_sizes_of_coded_slices():
    def reverse(parse, *args):
        trailer = parse(*args)
        return trailer and trailer._replace(sizes=array("I", trailer.sizes)[::-1].tobytes())

    return _wrap(layout, "parse_trailer", reverse)
