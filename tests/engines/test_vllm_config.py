"""What is refused at start, and what keeps two engines' blocks apart."""

import dataclasses
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from engines.vllm_rig import (
    MODEL,
    cache_configs,
    engine_config,
    make_scheduler,
    multi_config,
    transfer_config,
)
from huggingface_hub import hf_hub_download
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.worker.gpu_worker import Worker

from kvpact.adapters.vllm import KVPactConnector, layout
from kvpact.adapters.vllm.hooks import UpdateFlag
from kvpact.adapters.vllm.identity import namespace_of
from kvpact.adapters.vllm.model import fingerprint_model
from kvpact.adapters.vllm.pages import Pages, Placement
from kvpact.adapters.vllm.settings import read_settings

SETTINGS = {"store": "127.0.0.1:1", "generation": "first"}


def config_with(path=None, value=None, settings=SETTINGS, **model):
    config = engine_config(transfer_config(settings), **model)
    if path:
        owner, _, name = path.rpartition(".")
        owner = getattr(config, owner) if owner else config
        assert hasattr(owner, name)
        setattr(owner, name, value)
    return config


@pytest.mark.parametrize(
    ("path", "value", "fix"),
    [
        ("cache_config.prefix_caching_hash_algo", "xxhash", "--prefix-caching-hash-algo sha256"),
        ("cache_config.enable_prefix_caching", False, "--enable-prefix-caching"),
        ("cache_config.prefix_match_unit", 8, "Remove --prefix-match-unit"),
        ("parallel_config.decode_context_parallel_size", 2, "--decode-context-parallel-size"),
        ("parallel_config.prefill_context_parallel_size", 2, "--prefill-context-parallel-size"),
        ("parallel_config.distributed_executor_backend", "external_launcher", "backend mp"),
    ],
)
@pytest.mark.parametrize("role", KVConnectorRole)
def test_engine_options_are_refused_with_the_fix(path, value, fix, role):
    with pytest.raises(ValueError, match=fix):
        KVPactConnector(config_with(path, value), role, None)


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({}, "missing required field `store`"),
        ({"store": "a:1"}, "missing required field `generation`"),
        (SETTINGS | {"generation": " "}, r"\$.generation"),
        (SETTINGS | {"generation": None}, r"\$.generation"),
        (SETTINGS | {"pool": "1GiB"}, "unknown field `pool`.*pool_size"),
        (SETTINGS | {"pool_size": "plenty"}, "plenty"),
        (SETTINGS | {"pool_size": 0}, "size"),
        (SETTINGS | {"peer_timeout_s": 0}, "peer_timeout_s"),
        (SETTINGS | {"deadline_margin_s": 0}, "deadline_margin_s"),
        (SETTINGS | {"harmless": "environment.X"}, "Expected `array`"),
        (SETTINGS | {"immutable_adapters": "false"}, "Expected `bool`"),
    ],
)
def test_bad_settings_are_named(settings, cause):
    with pytest.raises(ValueError, match=cause):
        read_settings(config_with(settings=settings))


def test_all_problems_are_given_at_once():
    with pytest.raises(ValueError, match=r"(?s)--enable-prefix-caching.*`store`"):
        read_settings(config_with("cache_config.enable_prefix_caching", False, settings={}))


@pytest.mark.parametrize("wrap", [dict, multi_config])
def test_a_policy_that_would_fail_requests_is_refused(wrap):
    config = engine_config(wrap(transfer_config(SETTINGS)) | {"kv_load_failure_policy": "fail"})
    with pytest.raises(ValueError, match='"kv_load_failure_policy": "recompute"'):
        make_scheduler(config, cache_configs(config, 200)[0]).get_kv_connector()


def test_a_cache_of_another_kind_is_refused():
    config = config_with()
    with (
        mock.patch.object(layout, "_SUPPORTED", layout._SUPPORTED[:1]),
        pytest.raises(ValueError, match=r"SlidingWindowManager.*without the connector"),
    ):
        make_scheduler(config, cache_configs(config, 200, windows=[64, None])[0])


@pytest.mark.parametrize(
    ("shape", "pool_bytes", "fix"),
    [
        ((10, 1, 16, 8), 1000, "pool_size.*1024 bytes"),
        ((2, 10, 16, 8), 9999, "--attention-backend"),
    ],
)
def test_a_cache_that_does_not_fit_is_refused(shape, pool_bytes, fix):
    with pytest.raises(ValueError, match=fix):
        Pages([torch.zeros(shape)], 10, pool_bytes)


def test_pages_of_separate_shared_and_split_layers_make_the_round_trip():
    separate, split = torch.rand(10, 2, 16, 8), torch.rand(40, 4, 2, 6).transpose(1, 2)
    expected = separate[[7, 2]].clone(), split.unflatten(0, (10, 4))[[7, 2]].clone()
    pages = Pages([separate, split, separate], 10, 1 << 20)
    assert pages.pool.slice_bytes == (separate.nbytes + split.nbytes) // 10
    pages.to_pool(Placement([(0, 7), (0, 2)], 5))
    pages.to_cache(Placement([(0, 0), (0, 9)], 5), 2)
    pages.close()
    assert torch.equal(separate[[0, 9]], expected[0])
    assert torch.equal(split.unflatten(0, (10, 4))[[0, 9]], expected[1])


@pytest.mark.parametrize("tokens", [64, 3, 1])
@pytest.mark.parametrize("row_bytes", [132, 656, 7])
def test_rows_of_any_size_make_the_round_trip(row_bytes, tokens):
    """Sparse MLA keeps 132 bytes a token in its indexer, beside the latent cache."""
    indexer = torch.randint(256, (8, 1, tokens, row_bytes), dtype=torch.uint8)
    padded = torch.randint(256, (8, 1, tokens, row_bytes + 4), dtype=torch.uint8)[..., 4:]
    layers = [indexer, padded, torch.rand(8, 1, tokens, 576).bfloat16()]
    expected = [layer.clone() for layer in layers]
    pages = Pages(layers, 8, 1 << 20)
    pages.to_pool(Placement([(0, 7), (0, 2)], 1))
    pages.to_cache(Placement([(0, 0), (0, 5)], 1), 2)
    pages.close()
    for layer, before in zip(layers, expected, strict=True):
        assert torch.equal(layer, before[[7, 1, 2, 3, 4, 2, 6, 7]])


def test_a_smaller_group_is_padded_with_zeros_and_not_with_another_requests_bytes():
    pages = Pages([torch.ones(4, 1, 2, 8), torch.ones(4, 1, 2, 4)], 4, 1024, groups=[0, 1])
    pages.to_pool(Placement([(0, 1)], 0))
    pages.to_pool(Placement([(1, 2)], 0))
    assert bytes(pages.pool[0]) == torch.ones(8).numpy().tobytes() + bytes(32)
    pages.close()


def namespace(config, rank=("cpu",)):
    return namespace_of(config, read_settings(config), list(rank))


def test_whatever_shapes_a_block_changes_the_namespace(monkeypatch):
    unknown = config_with()
    unknown.cache_config.added_by_a_later_release = True
    namespaces = [
        namespace(config_with()),
        namespace(unknown),
        namespace(config_with(), rank=["another device"]),
        namespace(config_with(dtype="float32")),
        namespace(config_with(max_tokens=1024)),
        namespace(config_with(hf_overrides={"layer_norm_eps": 1e-3})),
        namespace(config_with("model_config.model", "another/model")),
        namespace(config_with("model_config.revision", "another-commit")),
        namespace(config_with("model_config.code_revision", "another-commit")),
        namespace(config_with("model_config.quantization", "fp8")),
        namespace(config_with("model_config.quantization_config", {"linear": "fp8_per_block"})),
        namespace(config_with("model_config.model_class_overrides", {"A": "mine:Model"})),
        namespace(config_with("attention_config.use_non_causal", True)),
        namespace(config_with("cache_config.cache_dtype", "fp8")),
        namespace(config_with("cache_config.block_size", 32)),
        namespace(config_with("cache_config.kv_cache_layout", "LBHNC")),
        namespace(config_with("parallel_config.tensor_parallel_size", 2)),
        namespace(config_with("additional_config", {"a plugin's": 1})),
    ]
    monkeypatch.setenv("VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT", "1")
    namespaces.append(namespace(config_with()))
    assert len(set(map(repr, namespaces))) == len(namespaces)
    assert len(namespaces[0].revision) == 40  # the commit, not the branch
    assert namespace(config_with(dtype="auto")).dtype == "float16"


def test_harmless_settings_keep_sharing(monkeypatch):
    others = [
        namespace(config_with(step_tokens=512, overlap=True)),
        namespace(config_with(seed=5, served_model_name="chat", enforce_eager=True)),
        namespace(config_with("cache_config.gpu_memory_utilization", 0.5)),
        namespace(config_with("parallel_config.data_parallel_rank", 3)),
        namespace(config_with("kv_transfer_config.kv_role", "kv_consumer")),
    ]
    monkeypatch.setenv("VLLM_DP_RANK", "3")
    monkeypatch.setenv("VLLM_IMAGE_TAG", "rebuilt")
    monkeypatch.setenv("VLLM_LOOPBACK_IP", "127.0.0.9")
    assert set(others) == {namespace(config_with())}


def test_an_operator_finds_the_setting_that_differs_and_declares_it_harmless(monkeypatch, tmp_path):
    def in_zone(zone, **settings):
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / zone))
        return namespace(config_with("additional_config", {"zone": zone}, SETTINGS | settings))

    assert in_zone("east") != in_zone("west")
    east, west = (
        {line for file in (tmp_path / zone).rglob("settings/*") for line in file.open()}
        for zone in ("east", "west")
    )
    assert east - west == {"additional_config.zone = 'east'\n"}
    declared = {"harmless": ["additional_config.zone"]}
    assert in_zone("east", **declared) == in_zone("west", **declared)


def test_model_name_joins_copies_in_different_places(tmp_path):
    settings = SETTINGS | {"model_name": "pythia"}
    from_hub = config_with(settings=settings)
    (tmp_path / "config.json").write_bytes(Path(hf_hub_download(MODEL, "config.json")).read_bytes())
    assert namespace(config_with(settings=settings, model=str(tmp_path))) == namespace(from_hub)


@pytest.mark.parametrize("method", ["reload_weights", "update_weights", "reset_weights"])
def test_a_workers_update_raises_the_flag_even_if_it_fails(method):
    if not hasattr(Worker, method):
        pytest.skip("not in this release")
    flag = UpdateFlag()
    flag.watch(config_with("parallel_config.worker_cls", "vllm.v1.worker.gpu_worker.Worker"))
    with pytest.raises((AttributeError, TypeError)):
        getattr(Worker, method)(None)
    assert flag.take() and not flag.take()


@dataclasses.dataclass
class KernelTensor:
    data: torch.Tensor


def test_weights_that_kernels_keep_outside_the_parameters_are_fingerprinted():
    packed, experts, scales = torch.rand(3, 8), torch.rand(4), torch.rand(4)
    layer = torch.nn.Module()
    layer.weight, layer.input_size = torch.nn.Parameter(torch.empty(0)), 8
    layer.cpu_linear = lambda x, _, bias: torch.nn.functional.linear(x, packed, bias)
    layer.w13_weight_triton = KernelTensor(experts)
    layer.quant_method = SimpleNamespace(w13_precision_config=KernelTensor(KernelTensor(scales)))
    config, seen = config_with(), set()
    for tensor in (torch.zeros(1), packed[2], experts, scales):
        tensor[-1] += 1
        seen |= {fingerprint_model(config, layer), fingerprint_model(config, layer)}
    assert len(seen) == 4
