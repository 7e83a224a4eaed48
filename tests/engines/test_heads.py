"""A model's shards and its fingerprint, with any number of ranks."""

import logging
import random

import pytest
import torch

from kvpact.adapters.fingerprint import fingerprint_replica, weights_of
from kvpact.adapters.heads import Heads, join_pieces

HEADS, KV_HEADS, WIDTH, INNER = 12, 2, 24, 20  # so the pieces of the inner layer are uneven


def layer(weight, bias=None, **attributes):
    made = torch.nn.Module()
    made.weight = torch.nn.Parameter(weight.clone(), requires_grad=False)
    made.bias = None if bias is None else torch.nn.Parameter(bias.clone(), requires_grad=False)
    vars(made).update(attributes)
    return made


def part_of_model(rank, ranks):
    """As both engines divide one."""
    torch.manual_seed(0)
    words, q, gate, up = (torch.rand(n, WIDTH).chunk(ranks)[rank] for n in (64, 24, INNER, INNER))
    kv_ranks = min(ranks, KV_HEADS)
    k, v = (torch.rand(4, WIDTH).chunk(kv_ranks)[rank * kv_ranks // ranks] for _ in "kv")

    def columns(*parts):
        whole, sizes = torch.cat(parts), list(map(len, parts))
        return layer(whole, whole[:, 0], gather_output=False, output_partition_sizes=sizes)

    model = torch.nn.Module()
    model.words = layer(words, num_embeddings_per_partition=len(words))
    model.qkv, model.gate_up = columns(q, k, v), columns(gate, up)
    model.qkv.total_num_kv_heads = KV_HEADS
    down = torch.rand(WIDTH, INNER).chunk(ranks, 1)[rank]
    model.down = layer(down, torch.rand(WIDTH), input_is_parallel=True)
    model.norm = layer(torch.rand(WIDTH))
    return model


def divided(ranks):
    return [part_of_model(rank, ranks) for rank in range(ranks)]


def fingerprint(parts):
    heads = [Heads(HEADS, KV_HEADS, rank, len(parts)) for rank in range(len(parts))]
    log = logging.getLogger(__name__)
    own = [h.fingerprint(p, weights_of(p), b"", log) for h, p in zip(heads, parts, strict=True)]
    return fingerprint_replica(join_pieces(own))


def test_equal_weights_have_one_fingerprint_on_any_number_of_ranks():
    assert len({fingerprint(divided(ranks)) for ranks in (1, 2, 4)}) == 1


@pytest.mark.parametrize("ranks", [1, 2, 4])
def test_a_flipped_bit_gives_a_fingerprint_of_its_own_on_whichever_rank_it_is(ranks):
    parts, rng = divided(ranks), random.Random(ranks)
    seen = [fingerprint(parts)]
    for name, weight in parts[0].named_parameters():
        index = rng.randrange(weight.numel())
        for part in parts:
            bits = part.get_parameter(name).view(torch.int32).view(-1)
            bits[index] ^= 1
            seen.append(fingerprint(parts))
            bits[index] ^= 1
    assert len(set(seen)) == len(seen)
    assert ranks == 1 or fingerprint(parts[::-1]) != seen[0]


def test_a_weight_that_cannot_be_read_matches_nothing():
    parts = divided(2)
    parts[1].qkv.weight.untyped_storage().resize_(0)
    assert fingerprint(parts) != fingerprint(parts)


def test_a_weight_that_is_divided_in_an_unknown_way_is_named():
    parts, heard = divided(2), []
    for rank, part in enumerate(parts):
        part.sinks = layer(torch.arange(HEADS / 1).chunk(2)[rank])
        heads = Heads(HEADS, KV_HEADS, rank, 2)
        names = heads.find_unmapped(part, weights_of(part), lambda own: heard.append(own) or heard)
    assert names == ["sinks.weight"]


@pytest.mark.parametrize(
    ("ranks", "shards"),
    [(1, [[4, 5, 6, 7]]), (2, [[4, 5], [6, 7]]), (8, [[4], [4], [5], [5], [6], [6], [7], [7]])],
)
def test_each_stage_has_a_shard_for_each_key_value_head(ranks, shards):
    assert [list(Heads(8, 4, rank, ranks, stage=1).shards) for rank in range(ranks)] == shards
