"""`share_across`: how blocks are cut by head, what is refused, and when the length counts."""

from types import SimpleNamespace
from unittest import mock

import pytest
import torch
from engines.test_vllm_config import SETTINGS, config_with, namespace

from kvpact.adapters.vllm import sizes
from kvpact.adapters.vllm.messages import DROPPED
from kvpact.adapters.vllm.pages import Pages, Placement

ANY_LENGTH = SETTINGS | {"share_across": ["max_model_len"]}


def pages_of(cache, order):
    """`cache` is (layer, block, head, token, row), and `order` is how it lies in memory."""
    axes = ["LBHNC".index(letter) for letter in order]
    own = cache.permute(axes).contiguous().permute([axes.index(axis) for axis in range(5)])
    return own, Pages(list(own), 4, 1 << 16, groups=[0, 0, 1], by_head=True)


@pytest.mark.parametrize("order", ["LBNHC", "LBHNC", "LHBNC", "BLHNC", "BLNHC", "BHLNC"])
@pytest.mark.parametrize("ranks", [2, 4])
def test_a_slot_is_the_slots_of_more_ranks_end_to_end(order, ranks):
    cache = torch.rand(3, 8, 4, 5, 8)  # a kernel has split each block in two
    _, whole = pages_of(cache, order)
    whole.to_pool(Placement([(0, 3), (1, 2), DROPPED], 0))
    for rank, own in enumerate(cache.chunk(ranks, 2)):
        reloaded, pages = pages_of(torch.zeros_like(own), order)
        assert pages.describe() == whole.describe()
        size = pages.pool.slice_bytes
        parts = [bytes(whole.pool[slot][rank * size :][:size]) for slot in range(3)]
        for slot, part in enumerate(parts):
            pages.pool[slot][:] = part
        placement = Placement([(0, 0), (1, 1), (1, 3)], 0)
        assert pages.find_fillers(placement, 3) == [2]
        pages.to_cache(placement, 2)
        assert torch.equal(reloaded[:2, :2], own[:2, 6:])
        assert torch.equal(reloaded[2, 2:4], own[2, 4:6])
        pages.to_pool(Placement([(0, 0), (1, 1), DROPPED], 3))
        assert [bytes(pages.pool[slot]) for slot in (3, 4, 5)] == parts


@pytest.mark.parametrize(
    ("path", "value", "cache_heads", "named"),
    [
        ("model_config.quantization", "awq", 8, "quantized as awq"),
        ("cache_config.cache_dtype", "nvfp4", 8, "--kv-cache-dtype nvfp4"),
        ("parallel_config.pipeline_parallel_size", 9, 8, "over 64 key-value heads"),
        ("speculative_config", SimpleNamespace(method="eagle"), 8, "a draft model"),
        (None, None, 2, "layers.0, whose cache has 2 heads and not 8"),
    ],
)
def test_what_cannot_be_cut_by_head_is_refused_by_name(path, value, cache_heads, named):
    alone = mock.Mock(return_value=SimpleNamespace(rank_in_group=0, world_size=1))
    with (
        mock.patch.multiple(sizes, get_tp_group=alone, get_pp_group=alone),
        pytest.raises(ValueError, match=f"{named}.*share_across"),
    ):
        sizes.heads_of(config_with(path, value), {"layers.0": torch.empty(4, cache_heads, 16, 8)})


def test_any_length_shares_with_servers_that_leave_the_length_alone():
    def named(tokens, settings):
        return namespace(config_with(max_tokens=tokens, settings=settings))

    assert named(512, ANY_LENGTH) == named(1024, ANY_LENGTH) == named(2048, SETTINGS)
    assert named(512, SETTINGS) != named(2048, SETTINGS)  # as the blocks of 0.9 are named
    assert named(4096, ANY_LENGTH) != named(2048, SETTINGS)  # beyond the model's own limit


@pytest.mark.parametrize("kind", ["longrope", "dynamic", "one that is yet to be invented"])
def test_the_length_still_counts_if_it_may_change_the_rotations(kind):
    configs = [config_with(max_tokens=tokens, settings=ANY_LENGTH) for tokens in (512, 1024)]
    for config in configs:
        config.model_config.hf_text_config.rope_parameters["rope_type"] = kind
    assert len(set(map(namespace, configs))) == 2
