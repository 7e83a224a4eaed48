"""What is refused at start, and what keeps two servers' pages apart."""

import os
import re
import socket
import sys
from types import SimpleNamespace
from unittest import mock

import pytest
import requests
import torch
from engines.sglang_rig import Rank, RankError, Replica, store_node

from kvpact.cli import main


@pytest.fixture(scope="module")
def store():
    """Holds prompt 1, from a server with the rig's default settings."""
    with store_node() as node:
        with Replica(node.address, ranks=2) as replica:
            assert replica.backup([1], 2, "a") == [[2]] * 2
        yield node.address


def refusal(fix):
    """Match the error's own line, not source quoted in the traceback."""
    return pytest.raises(RankError, match=rf"(?m)^ValueError: .*{re.escape(fix)}")


@pytest.mark.parametrize(
    ("settings", "fix"),
    [
        ({"extra": {"allocator": "default"}}, 'put "allocator": "shm"'),
        ({"extra": {"interface_v1": 0}}, 'put "interface_v1": 1'),
        ({"extra": {"store": None}}, 'kvpact takes "store"'),
        ({"extra": {"stores": "x"}}, "unknown field `stores`"),
        ({"extra": {"peer_timeout_s": 0}}, "peer_timeout_s"),
        ({"extra": {"secret": "x"}}, "KVPACT_SECRET"),
        ({"extra": {"tp_lcm_size": 4}}, 'drop "tp_lcm_size"'),
        ({"tp_size": 1, "pp_size": 2}, "--pp-size 1"),
        ({"attn_cp_size": 2}, "--attn-cp-size 1"),
        ({"disaggregation_mode": "decode"}, "attach it to the prefill servers"),
        ({"environment": {"SGLANG_PLUGINS": "other"}}, "name it in SGLANG_PLUGINS"),
        ({"environment": {"SGLANG_RUST_SERVER": "1"}}, "unset SGLANG_RUST_SERVER"),
        ({"enable_streaming_session": True}, "drop --enable-streaming-session"),
        ({"model": {"v_dim": 4}}, "2 shared mappings"),
    ],
    ids=str,
)
def test_refused_at_start(store, settings, fix):
    with refusal(fix):
        Replica(store, ranks=2, **settings)


def test_an_untested_release_is_refused(store, monkeypatch):
    monkeypatch.setattr("sglang.__version__", "1.1.0")
    with refusal("sglang==1.0.*"):
        Replica(store, ranks=1)


def test_a_second_kind_of_pool_is_refused(store):
    with Replica(store, ranks=1) as replica, refusal("also keeps a mamba pool"):
        replica.add_pool("mamba")


def test_a_first_attach_to_a_running_server_is_refused(store):
    plain = {"hicache_storage_backend": None, "hicache_storage_backend_extra_config": None}
    with Replica(store, ranks=1, **plain) as replica:
        [(attached, message)] = replica.attach()
    assert not attached
    assert "launch with it" in message


@pytest.mark.parametrize(
    ("extra", "host"), [({}, "127.0.0.1"), ({"host": "127.0.0.2"}, "127.0.0.2")]
)
def test_ranks_listen_where_they_are_told(store, extra, host):
    with Replica(store, ranks=2, extra=extra) as replica:
        assert [address.split(":")[0] for address in replica.addresses()[0]] == [host] * 2
        assert replica.prefetch(1, 2, "a") == [["a", "a"]] * 2


def test_metrics_are_labelled_alike_at_every_start(store, cluster):
    address = cluster.address()
    port = int(address.rpartition(":")[2])
    for _ in range(2):
        with Replica(store, ranks=1, extra={"metrics_port": port}):
            scraped = requests.get(f"http://{address}/metrics", timeout=10).text
        assert f'replica="{socket.gethostname()}:{port}"' in scraped


def test_harmless_settings_do_not_keep_pages_apart(store):
    harmless = {"model": {"pages": 64}, "port": 30001, "random_seed": 7, "hicache_ratio": 3.0}
    harmless |= {"log_level": "error", "api_key": "k", "max_running_requests": 9}
    environment = {
        "SGLANG_RUN_ID": "another",
        "SGLANG_IMAGE_TAG": "rebuilt",
        "SGLANG_SERVICE_HOST": "127.0.0.9",
    }
    with Replica(store, ranks=2, environment=environment, **harmless) as replica:
        assert replica.prefetch(1, 2, "a") == [["a", "a"]] * 2


@pytest.mark.parametrize(
    ("environment", "model"), [({"SGLANG_USE_HND_KVCACHE": "1"}, {}), ({}, {"mla": True})], ids=str
)
def test_the_size_of_a_pool_of_any_layout_is_harmless(store, environment, model):
    with Replica(store, ranks=1, environment=environment, model=model) as replica:
        assert replica.backup([6], 2, "a") == [[2]]
    with Replica(store, ranks=1, environment=environment, model=model | {"pages": 511}) as replica:
        assert replica.prefetch(6, 2, "a") == [["a", "a"]]


def test_an_operator_finds_the_setting_that_differs_and_declares_it_harmless(store, tmp_path):
    def server(zone, **extra):
        environment = {"SGLANG_ZONE": zone, "XDG_CACHE_HOME": str(tmp_path / zone)}
        return Replica(store, ranks=1, environment=environment, extra=extra)

    for prompt, harmless, found in [(7, [], []), (8, ["environment.SGLANG_ZONE"], ["a", "a"])]:
        with server("east", harmless=harmless) as east, server("west", harmless=harmless) as west:
            assert east.backup([prompt], 2, "a") == [[2]]
            assert west.prefetch(prompt, 2, "a") == [found]
    east, west = (
        {line for file in (tmp_path / zone).rglob("settings/*") for line in file.open()}
        for zone in ("east", "west")
    )
    assert east - west == {"environment.SGLANG_ZONE = 'east'\n"}


class VectorizedRank(Rank):
    """Its device pool differs, as on ROCm with AITER, while its host pool and settings do not."""

    def make_cache_params(self, model):
        with (
            mock.patch("sglang.srt.mem_cache.memory_pool._use_aiter", True),
            mock.patch.dict(os.environ, SGLANG_AITER_KV_CACHE_LAYOUT="vectorized_5d"),
        ):
            return super().make_cache_params(model)


@pytest.mark.parametrize(
    ("change", "named"),
    [
        ({"environment": {"SGLANG_ZONE": "west"}}, "environment.SGLANG_ZONE"),
        ({"enable_tf32_matmul": True}, "arguments.enable_tf32_matmul"),
        ({"hicache_mem_layout": "layer_first"}, "pool.layout"),
    ],
)
def test_status_names_the_setting_that_keeps_two_servers_apart(capsys, change, named):
    with store_node() as node:
        for settings in ({}, change):
            with Replica(node.address, ranks=1, **settings) as replica:
                assert replica.backup([1], 2, "a") == [[2]]
        assert main(["status", "--identities", "--store", node.address]) == 0
    assert f"  setting {named}: " in capsys.readouterr().out


class QuarkRank(Rank):
    """SGLang's own loading step moves its experts out of the parameters, as on an MI300X."""

    def launch(self, *where, experts):
        self.experts = experts
        super().launch(*where)

    def overwrite(self, weights):
        from sglang.srt.layers.quantization.quark.schemes import quark_w4a4_mxfp4_moe as quark

        super().overwrite(weights)
        layer = self.runner.model.experts = torch.nn.Module()
        for name in ("w13_weight", "w2_weight", "w13_weight_scale", "w2_weight_scale"):
            values = torch.full((2, 4, 4), self.experts, dtype=torch.uint8)
            layer.register_parameter(name, torch.nn.Parameter(values, requires_grad=False))
        scheme = layer.scheme = object.__new__(quark.QuarkW4A4MXFp4MoE)
        unset = dict.fromkeys(("gemm1_beta", "gemm1_alpha", "gemm1_clamp_limit", "swiglu_limit"))
        scheme.moe_runner_config = SimpleNamespace(activation="silu", **unset)
        scheme.is_checkpoint_mxfp4_serialized, scheme.dequantization_config = True, None
        kernels = SimpleNamespace(FlexCtx=SimpleNamespace, PrecisionConfig=SimpleNamespace)
        sys.modules["triton_kernels"] = sys.modules["triton_kernels.matmul"] = kernels
        quark._swizzle_mxfp4 = lambda weight, scale, warps: (weight, None, scale)
        scheme._process_weights_triton_w4a16(layer)
        assert not list(layer.parameters())


def test_experts_count_after_sglang_has_moved_them(store):
    with Replica(store, ranks=1, rank_class=QuarkRank, experts=1) as replica:
        assert replica.backup([4], 2, "a") == [[2]]
    for experts, found in [(1, ["a", "a"]), (2, [])]:
        with Replica(store, ranks=1, rank_class=QuarkRank, experts=experts) as replica:
            assert replica.prefetch(4, 2, "a") == [found]


def test_experts_that_ktransformers_keeps_are_not_shared(store):
    with Replica(store, ranks=1, kt_weight_path="/experts") as replica:
        assert replica.backup([5], 2, "a") == [[2]]
    with Replica(store, ranks=1, kt_weight_path="/experts") as replica:
        assert replica.prefetch(5, 2, "a") == [[]]


def test_a_wrong_secret_ends_the_start_with_its_cause(monkeypatch):
    monkeypatch.setenv("KVPACT_SECRET", "a" * 64)
    with store_node() as node, pytest.raises(RankError, match="wrong secret"):
        Replica(node.address, ranks=2, environment={"KVPACT_SECRET": "b" * 64})


def test_an_adapter_given_at_launch_is_known_by_its_weights(store):
    with Replica(store, ranks=1, lora=1.0) as replica:
        assert replica.backup([3], 2, "a") == [[2]]
    for lora, found in [(1.0, ["a", "a"]), (2.0, [])]:
        with Replica(store, ranks=1, lora=lora) as replica:
            assert replica.prefetch(3, 2, "a") == [found]


@pytest.mark.parametrize(
    "change",
    [
        {"served_model_name": "other"},
        {"weight_version": "ckpt-2"},
        {"weights": "second"},
        {"weights": ["first", "second"]},
        {"rope_theta": 5e5},
        {"enable_tf32_matmul": True},
        {"environment": {"SGLANG_SOME_NEW_KERNEL": "1"}},
        {"rank_class": VectorizedRank},
        {"revision": "main~1"},
        {"quantization": "fp8"},
        {"json_model_override_args": '{"rope_theta": 1}'},
        {"hicache_mem_layout": "layer_first"},
        {"model": {"dtype": "float16"}},
        {"model": {"layers": 6, "dim": 4}},
        {"ranks": 1},
    ],
    ids=str,
)
def test_one_change_keeps_pages_of_the_same_size_apart(store, change):
    with Replica(store, **{"ranks": 2} | change) as replica:
        assert not any(replica.prefetch(1, 2, "a"))
        assert all(counts == [2] for counts in replica.backup([2], 2, "b"))
