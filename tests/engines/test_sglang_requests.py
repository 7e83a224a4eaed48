"""An operator's requests: flushes, clears, versions, detaches and role switches."""

import socket
from functools import partial
from unittest.mock import MagicMock

import pytest
import torch
from engines import sglang_rig as rig
from engines.sglang_rig import store_node
from engines.test_sglang_weights import BEGIN, END, RELEASE, RESUME, from_disk, saves, served
from sglang.srt.disaggregation import role_switch
from sglang.srt.layers.moe.paged_experts.disk_tier import TieredExpertStore
from sglang.srt.layers.rotary_embedding.rope_variant import (
    Phi3LongRoPEScaledRotaryEmbedding as LongRope,
)
from sglang.srt.managers.io_struct import FlushCacheReqInput
from sglang.srt.managers.scheduler_components.flush_wrapper import SchedulerFlushWrapper
from sglang.srt.runtime_context import get_context

from kvpact.adapters.sglang import identity


class Rank(rig.Rank):
    busy = False

    def launch(self, *arguments, dp_rank=None, experts_on_disk=False, edition=None, **settings):
        rig.SpawnRanks = partial(rig.SpawnRanks, dp_rank=dp_rank)
        if edition:
            identity.EDITION = edition
        if experts_on_disk:
            on_disk = TieredExpertStore.__new__(TieredExpertStore)
            torch.nn.Linear.quant_method = MagicMock(store=on_disk)
        super().launch(*arguments, **settings)

    def set_busy(self, busy):
        self.busy = busy

    def flush_cache(self, empty_cache=False):
        return not self.busy and super().flush_cache()

    def flush_late_on(self, rank):
        """The request's timeout passes on the other ranks before they are idle."""
        idle, replies = MagicMock(return_value=False), []
        wrapper = SchedulerFlushWrapper(
            flush_cache=self.flush_cache,
            is_fully_idle=idle,
            send_output=lambda reply, _: replies.append(reply.success),
        )
        wrapper.handle(FlushCacheReqInput(timeout_s=1e-9))
        idle.return_value = rank == self.rank
        wrapper.check_pending()
        return replies

    def detach_as_the_scheduler_does(self):
        assert self.detach()[0]
        get_context().override("test", hicache_storage_backend_extra_config=None)

    def switch_role(self, role):
        role_switch.teardown_disaggregation(
            MagicMock(tree_cache=self.tree, disable_radix_cache=False, request_lists=dict)
        )
        get_context().override("role_switch.flip", disaggregation_mode=role)


class HookedRank(Rank):
    def overwrite(self, weights):
        self.runner.model.register_forward_hook(lambda _, __, output: 2 * output)
        super().overwrite(weights)


class LongRopeRank(Rank):
    def launch(self, *arguments, context_len, **settings):
        self.context_len = context_len
        super().launch(*arguments, **settings)

    def overwrite(self, weights):
        sizes, factors = (8, 8, 4096, 512, 10_000), ([1.0] * 4, [2.0] * 4)
        self.runner.model.rope = LongRope(*sizes, True, torch.float32, *factors)
        self.runner.model_config.context_len = self.context_len
        super().overwrite(weights)


@pytest.fixture
def replica():
    with store_node() as node:
        yield partial(rig.Replica, node.address, ranks=2, rank_class=Rank)


@pytest.mark.parametrize("flush", ["request_flush", "flush_cache"])
def test_a_flush_finds_a_change_in_another_attention_group(replica, flush):
    with replica(attn_dp_size=2) as server, replica(attn_dp_size=2) as unchanged:
        assert saves(server, 1, "old")
        server.overwrite(["first", "second"])
        assert all(getattr(server, flush)())
        assert served(server, 1) is None
        assert saves(server, 2, "new")
        assert served(unchanged, 2) is None


def test_a_flush_that_is_refused_still_finds_the_change(replica):
    with replica() as server:
        assert saves(server, 1, "old")
        server.compute_a_page(), server.set_busy(True), server.overwrite("second")
        assert not any(server.request_flush())
        assert served(server, 1) is None
        assert not saves(server, 2, "new")


def test_a_rank_that_flushes_alone_waits_for_no_other(replica, monkeypatch):
    with replica() as server:
        monkeypatch.setattr(rig, "REPLY_TIMEOUT_S", 30)
        assert server.flush_late_on(1) == [[False], [True]]
        assert saves(server, 1, "old")


def test_experts_on_disk_share_nothing(replica):
    with replica(experts_on_disk=True) as first, replica(experts_on_disk=True) as second:
        assert saves(first, 1, "old")
        assert (served(first, 1), served(second, 1)) == ("old", None)


def test_the_code_of_a_forward_hook_counts(replica):
    with replica() as plain, replica(rank_class=HookedRank) as hooked:
        assert saves(plain, 1, "old")
        assert served(hooked, 1) is None


def test_what_sglang_derives_from_harmless_settings_is_harmless(replica):
    compiled = {"SGLANG_ENABLE_TORCH_COMPILE": "1"}
    with replica() as first, replica(pp_max_micro_batch_size=48, environment=compiled) as second:
        assert saves(first, 1, "old")
        assert served(second, 1) == "old"


def test_pages_of_an_edition_that_may_have_spoiled_them_are_not_served(replica):
    with replica(edition=1) as released, replica() as upgraded:
        assert saves(released, 1, "old")
        assert served(upgraded, 1) is None


CLEARS = {
    "before a session": lambda s: (s.clear_storage(), s.update(*BEGIN), s.update(*END)),
    "in a session": lambda s: (s.update(*BEGIN), s.clear_storage(), s.update(*END)),
    "asleep": lambda s: (
        s.update(*RELEASE, tags=["weights"]),
        s.clear_storage(),
        s.update(*RESUME, tags=["weights"]),
    ),
    "before other names": lambda s: (s.clear_storage(), *map(s.name_weights, ["b", "ckpt-1"])),
    "before other weights": lambda s: (s.clear_storage(), from_disk(s), from_disk(s, to="first")),
    "before a flush": lambda s: (
        from_disk(s),
        s.compute_a_page(),
        from_disk(s, to="first", flush_cache=False),
        s.clear_storage(),
    ),
}


@pytest.mark.parametrize("when", CLEARS)
def test_cleared_pages_stay_hidden(replica, when):
    with replica() as server:
        assert saves(server, 1, "old")
        CLEARS[when](server)
        assert all(server.request_flush())
        assert served(server, 1) is None
        assert saves(server, 1, "new")


@pytest.mark.parametrize("name", ["ckpt-2", "v" * 1025], ids=["short", "long"])
@pytest.mark.parametrize("route", ["an update that cannot flush", "a request of its own"])
def test_the_generation_follows_the_weight_version(replica, route, name):
    with replica(weights="second", weight_version=name) as fleet, replica() as server:
        assert saves(fleet, 1, "new")
        if route == "a request of its own":
            assert from_disk(server)
            server.name_weights(name)
        else:
            server.set_busy(True)
            assert not from_disk(server, weight_version=name)
            server.set_busy(False), server.request_flush()
        assert served(server, 1) == "new"
        server.name_weights(name + "b")
        assert served(server, 1) is None


def test_a_detached_server_flushes_updates_and_attaches_again(replica):
    with replica() as server:
        server.detach_as_the_scheduler_does()
        assert all(server.request_flush()) and from_disk(server)
        assert all(ok for ok, _ in server.attach())
        assert saves(server, 1, "new")


def test_the_backend_is_off_in_the_decode_role_and_shares_again_after_it(replica):
    with replica(disaggregation_mode="prefill", enable_pd_role_switch=True) as server:
        assert saves(server, 1, "old")
        server.switch_role("decode")
        assert not saves(server, 2, "old")
        server.switch_role("prefill")
        assert served(server, 1) == "old"


def test_data_parallel_replicas_serve_metrics_on_ports_of_their_own(replica):
    host, port = "127.0.93.1", 19300
    settings = {"dp_size": 2, "extra": {"metrics_host": host, "metrics_port": port}}
    with replica(dp_rank=0, **settings), replica(dp_rank=1, **settings):
        for worker in range(4):
            socket.create_connection((host, port + worker), 10).close()


@pytest.mark.parametrize(("context_len", "writer"), [(512, "old"), (4096, None)])
def test_longrope_shares_pages_only_if_no_request_can_be_long(replica, context_len, writer):
    replica = partial(replica, rank_class=LongRopeRank, context_len=context_len)
    with replica() as first, replica() as second:
        assert saves(first, 1, "old")
        assert served(second, 1) == writer
