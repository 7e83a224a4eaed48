"""Pages are found in whatever order they were stored, and no request waits on a frozen executor."""

import itertools
import time
from array import array
from contextlib import suppress

import psutil
import pytest
import torch
from cluster import pause_executor, resume_executor
from engines import sglang_rig as rig
from engines.sglang_rig import Replica, store_node
from sglang.srt.managers import cache_controller
from sglang.srt.mem_cache.pool_host import mha

RECOVERY_S = 10


class Rank(rig.Rank):
    def launch(self, *arguments, **settings):
        """Each has an executor of its own, so no other rank's keeper replaces a frozen one."""
        super().launch(*arguments, **{"apart": True} | settings)

    def executor_pid(self):
        return self.controller.storage_backend.executor.stats().executor_pid

    def freeze_before_a_read(self, rank):
        executor, pid = self.controller.storage_backend.executor, self.executor_pid()

        def freeze(*arguments, **options):
            del executor.reload
            pause_executor(pid)
            return executor.reload(*arguments, **options)

        if rank == self.rank:
            executor.reload = freeze

    def queue_backups(self, count):
        """The tree counts each as open until the scheduler's thread has taken its answer."""
        tree, answers = self.tree, self.controller.ack_backup_queue

        def take_answers():
            while not answers.empty():
                del tree.ongoing_backup[answers.get().id]

        tree.check_hicache_events = take_answers
        self.flush_only_if_idle()
        for prompt in range(count):
            page = self.host.alloc(rig.PAGE_TOKENS)
            backup = self.controller.write_storage(page, [], self.keys(prompt, 1), [])
            tree.ongoing_backup[backup] = None

    def flush_only_if_idle(self):
        tree = self.tree
        self.updater.flush_cache = lambda **_: not tree.transfers_in_flight() and self.flush_cache()

    def leave_a_prefetch_open(self, prompt, pages):
        """As for a request that waits in a paused server."""
        self.flush_only_if_idle()
        tokens = rig._tokens(prompt, pages)
        key = rig.RadixKey(array("q", tokens))
        root = self.tree.match_prefix(rig.MatchPrefixParams(key=key)).last_device_node
        self.tree.prefetch_from_storage(rig.CacheRequestHandle("waits", 0), root, tokens)
        return self.tree.transfers_in_flight()

    def leave_a_buffered_backup_open(self, prompt, pages):
        """SGLang has no kernel that copies pages on a CPU, and their bytes do not matter here."""
        mha.transfer_kv_direct = lambda **_: None
        torch.cpu.Stream.synchronize = torch.cpu.Event.elapsed_time = lambda *_: 1.0
        self.flush_only_if_idle()
        self._hold(rig._tokens(prompt, pages))
        return self.tree.transfers_in_flight()

    def is_busy_after(self, seconds):
        until = time.monotonic() + seconds
        while self.tree.transfers_in_flight() and time.monotonic() < until:
            self.tree.check_hicache_events()
            time.sleep(0.01)
        return self.tree.transfers_in_flight()


def test_stretches_are_found_in_whatever_order_they_were_stored():
    with store_node() as node, Replica(node.address, ranks=2) as replica:
        for prompt, order in enumerate(itertools.permutations([0, 70, 140])):
            for held in order:
                assert replica.backup([prompt], held + 70, "a", held=held) == [[70]] * 2
            assert replica.prefetch(prompt, 300, "a") == [["a"] * 210] * 2
            assert replica.prefetch(prompt, 300, "a", held=80) == [["a"] * 130] * 2


def test_pages_that_follow_a_full_batch_are_found_although_the_store_has_lost_it():
    with store_node() as node, Replica(node.address, ranks=2) as replica:
        assert replica.backup([1], 128, "a") == [[128]] * 2
        node.kill()
        node.start()
        time.sleep(RECOVERY_S)
        assert replica.backup([1], 148, "a", held=128) == [[20]] * 2
        assert replica.prefetch(1, 148, "a", held=128) == [["a"] * 20] * 2


@pytest.mark.parametrize("ranks", [2, 3])
@pytest.mark.parametrize("before", ["query", "read"])
def test_a_frozen_executor_holds_no_request(before, ranks, monkeypatch):
    settings = {"ranks": ranks, "rank_class": Rank, "extra": {"deadline_margin_s": 2}}
    with store_node() as node, Replica(node.address, **settings) as replica:
        assert replica.backup([1], 4, "a") == [[4]] * ranks
        frozen = replica.executor_pid()[1]
        monkeypatch.setattr(rig, "REPLY_TIMEOUT_S", 30)
        pause_executor(frozen) if before == "query" else replica.freeze_before_a_read(1)
        try:
            assert replica.prefetch(1, 4, "a") == [[]] * ranks
            if before == "read":  # so that it cannot write to the pages, which are free again
                assert replica.executor_pid()[1] != frozen
        finally:
            with suppress(ProcessLookupError):
                resume_executor(frozen)
        deadline = time.monotonic() + RECOVERY_S
        while replica.prefetch(1, 4, "a") != [["a"] * 4] * ranks:
            assert time.monotonic() < deadline
            time.sleep(0.1)


def test_a_shared_executor_that_freezes_with_its_keeper_holds_no_read():
    settings = {"ranks": 3, "apart": False, "rank_class": Rank, "extra": {"deadline_margin_s": 2}}
    with store_node() as node, Replica(node.address, **settings) as replica:
        assert replica.backup([1], 4, "a") == [[4]] * 3
        (frozen,) = set(replica.executor_pid())
        replica.freeze_before_a_read(1)
        whole = [["a"] * 4] * 3  # if the successor is the first to see the read
        assert replica.prefetch(1, 4, "a") in ([[]] * 3, whole)
        assert frozen not in replica.executor_pid()
        deadline = time.monotonic() + RECOVERY_S
        while replica.prefetch(1, 4, "a") != whole:
            assert time.monotonic() < deadline
            time.sleep(0.1)


@pytest.mark.parametrize("apart", [True, False])
def test_a_read_that_waits_for_a_late_peer_costs_no_executor(apart):
    settings = {"rank_class": Rank, "extra": {"deadline_margin_s": 0.5, "peer_timeout_s": 5}}
    settings |= {"apart": apart}
    with store_node() as node, Replica(node.address, ranks=3, **settings) as replica:
        assert replica.backup([1], 4, "a") == [[4]] * 3
        before = replica.executor_pid()
        assert replica.prefetch(1, 4, "a", skip_read=1) == [[]] * 3
        assert replica.executor_pid() == before


def test_a_switch_that_waits_for_a_frozen_executor_holds_no_query():
    settings = {"rank_class": Rank, "extra": {"deadline_margin_s": 0.05}}
    with store_node() as node, Replica(node.address, ranks=3, **settings) as replica:
        pause_executor(frozen := replica.executor_pid()[2])
        try:
            replica.prefetch(1, 4, "a")  # given up at its deadline, and left open
            replica.name_weights("ckpt-2")
            began = time.monotonic()
            assert [replica.prefetch(1, 4, "a") for _ in range(4)] == [[[]] * 3] * 4
            assert time.monotonic() - began < 4
        finally:
            resume_executor(frozen)
        deadline = time.monotonic() + RECOVERY_S
        while replica.backup([1], 4, "b") != [[4]] * 3:
            assert time.monotonic() < deadline


@pytest.mark.parametrize(("frozen", "peer_timeout_s"), [(False, 1), (True, 1), (True, 10)])
def test_open_backups_keep_no_update_from_flushing(frozen, peer_timeout_s):
    extra = {"peer_timeout_s": peer_timeout_s}
    with (
        store_node() as node,
        Replica(node.address, ranks=2, rank_class=Rank, extra=extra) as replica,
    ):
        pid = replica.executor_pid()[1]
        if frozen:
            pause_executor(pid)
        try:
            replica.queue_backups(20)
            time.sleep(0.2)
            update = "update_weights_from_disk", "UpdateWeightFromDiskReqInput"
            assert all(replica.update(*update, to="second", model_path="next"))
        finally:
            with suppress(ProcessLookupError):
                resume_executor(pid)


@pytest.mark.parametrize(
    ("mode", "transfer"),
    [
        ("cache", "leave_a_prefetch_open"),
        ("buffer_only", "leave_a_prefetch_open"),
        ("buffer_only", "leave_a_buffered_backup_open"),
    ],
)
def test_nor_does_any_other_open_transfer(mode, transfer):
    settings = {"hicache_host_memory_mode": mode, "hicache_write_policy": "write_through"}
    settings |= {"hicache_io_backend": "direct", "hicache_mem_layout": "layer_first"}
    with (
        store_node() as node,
        Replica(node.address, ranks=2, rank_class=Rank, **settings) as replica,
    ):
        assert replica.backup([0], 32, "a") == [[32]] * 2
        assert all(getattr(replica, transfer)(0, 32))
        update = "update_weights_from_disk", "UpdateWeightFromDiskReqInput"
        assert all(replica.update(*update, to="second", model_path="next"))


def test_a_frozen_executor_does_not_hold_a_backup_for_good():
    with store_node() as node, Replica(node.address, ranks=2, rank_class=Rank) as replica:
        pid = replica.executor_pid()[1]
        pause_executor(pid)
        try:
            replica.queue_backups(2)
            assert not any(replica.is_busy_after(30))
        finally:
            with suppress(ProcessLookupError):
                resume_executor(pid)


def test_an_update_outlasts_a_query_that_a_frozen_executor_holds(monkeypatch):
    """SGLang's flush raises if a storage thread does not stop in time, which is 60 s by default."""
    monkeypatch.setattr(cache_controller, "STORAGE_STOP_JOIN_S", 2)
    extra = {"deadline_margin_s": 5}
    with (
        store_node() as node,
        Replica(node.address, ranks=2, rank_class=Rank, extra=extra) as replica,
    ):
        pid = replica.executor_pid()[1]
        pause_executor(pid)
        try:
            assert all(replica.leave_a_prefetch_open(0, 32))
            time.sleep(0.1)
            update = "update_weights_from_disk", "UpdateWeightFromDiskReqInput"
            assert all(replica.update(*update, to="second", model_path="next"))
        finally:
            with suppress(ProcessLookupError):
                resume_executor(pid)


def test_an_update_outlasts_a_frozen_keeper_too():
    with store_node() as node, Replica(node.address, ranks=1, rank_class=Rank) as replica:
        executor = psutil.Process(replica.executor_pid()[0])
        frozen = [executor.parent(), executor]
        for process in frozen:
            process.suspend()
        try:
            replica.queue_backups(2)
            time.sleep(0.2)
            update = "update_weights_from_disk", "UpdateWeightFromDiskReqInput"
            assert all(replica.update(*update, to="second", model_path="next"))
        finally:
            for process in frozen:
                with suppress(psutil.NoSuchProcess):
                    process.resume()
