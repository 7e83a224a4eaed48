"""What both engine adapters share: the weights' fingerprint and the list of settings."""

import copy
import dataclasses
import enum
import random

import pytest
import torch

from kvpact.adapters import fingerprint
from kvpact.adapters.fingerprint import fingerprint_rank, fingerprint_replica, weights_of
from kvpact.adapters.identity import digest_settings, list_settings


def model_with_odd_weights() -> torch.nn.Module:
    torch.manual_seed(1)
    model = torch.nn.Sequential(torch.nn.Linear(33, 65, dtype=torch.bfloat16))
    model.transposed = torch.nn.Parameter(torch.randn(40, 50).t())
    model.experts = torch.nn.Parameter(torch.randn(1, 3, 700).to(torch.float8_e4m3fn))
    model.column = torch.nn.Parameter(torch.randn(1, 5)[:, 2])
    model.unused = torch.nn.Parameter(torch.empty(0))
    model.register_buffer("scale", torch.tensor(0.5))
    model.register_buffer("scratch", torch.zeros(4), persistent=False)
    return model


def fingerprint_of(model: torch.nn.Module) -> bytes:
    return fingerprint_rank(weights_of(model))


@pytest.mark.parametrize("chunk_bytes", [64, 1000, 1 << 20])
def test_one_flipped_bit_of_any_weight_changes_the_fingerprint(monkeypatch, chunk_bytes):
    model, rng = model_with_odd_weights(), random.Random(chunk_bytes)
    before = fingerprint_of(model)
    monkeypatch.setattr(fingerprint, "_CHUNK_BYTES", chunk_bytes)
    for name, weight in model.state_dict().items():
        bits = weight.view({1: torch.int8, 2: torch.int16, 4: torch.int32}[weight.itemsize])
        for _ in range(10 if bits.numel() else 0):
            index = tuple(rng.choice([0, size - 1, rng.randrange(size)]) for size in bits.shape)
            bits[index] ^= 1
            assert fingerprint_of(model) != before, (name, index)
            bits[index] ^= 1
    assert fingerprint_of(model) == before


def test_equal_weights_have_one_fingerprint_whatever_their_scratch_and_strides():
    model, other = model_with_odd_weights(), model_with_odd_weights()
    other.scratch += 1
    other.transposed.data = other.transposed.data.contiguous()
    assert fingerprint_of(model) == fingerprint_of(other)


def test_weights_and_ranks_that_swap_places_differ():
    a, b = torch.zeros(4), torch.ones(4)
    assert fingerprint_rank([("k", a), ("v", b)]) != fingerprint_rank([("k", b), ("v", a)])
    assert fingerprint_replica([b"a", b"b"]) != fingerprint_replica([b"b", b"a"])


def test_weights_that_cannot_be_read_match_nothing():
    model = torch.nn.Linear(4, 4, device="meta")
    assert fingerprint_of(model) != fingerprint_of(model)


class Layout(enum.Enum):
    NHD = 1
    HND = 2


@dataclasses.dataclass
class Cache:
    layout: Layout = Layout.NHD
    dtype: torch.dtype = torch.float16
    operations: frozenset[str] = frozenset(("a", "b", "c"))
    scales: torch.Tensor = dataclasses.field(default_factory=lambda: torch.zeros(2000))
    overrides: dict = dataclasses.field(default_factory=dict)
    loader: object = torch.nn.Linear
    port: int = 1


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("layout", Layout.HND),
        ("dtype", torch.bfloat16),
        ("operations", frozenset("ab")),
        ("scales", torch.zeros(2000).index_fill(0, torch.tensor(1000), 1)),
        ("overrides", {"rope": {"factor": 2}}),
        ("overrides", None),
        ("loader", torch.nn.Conv1d),
        ("added_by_a_later_release", True),
    ],
)
def test_every_setting_counts_unless_listed_as_harmless(field, value):
    def identity(cache: Cache) -> str:
        return digest_settings(list_settings({"cache": cache}, ["*.port"]))

    cache = Cache()
    cache.itself = cache
    changed = copy.deepcopy(cache)
    changed.port = 2
    assert identity(changed) == identity(cache)
    setattr(changed, field, value)
    assert identity(changed) != identity(cache)
