"""`share_across`: pages that pass between different numbers of ranks."""

import hashlib
from functools import partial

import pytest
import torch
from engines import sglang_rig as rig
from sglang.srt.layers import linear

HEADS = 4
SHARING = {"hicache_mem_layout": "page_head", "extra": {"share_across": ["tp_size"]}}


class Rank(rig.Rank):
    """Its model is of SGLang's own layers, which divide the weights as they load them."""

    def launch(self, rank, ranks, *arguments, **settings):
        self.heads = range(rank * HEADS // ranks, (rank + 1) * HEADS // ranks)
        model = {"heads": len(self.heads)}
        super().launch(rank, ranks, *arguments, kv_heads=HEADS, model=model, **settings)

    def overwrite(self, weights):
        if weights == "of its own on each rank":
            return super().overwrite(weights)
        torch.manual_seed(len(weights))
        qkv = linear.QKVParallelLinear(16, 8, 2 * HEADS, HEADS, bias=False)
        out = linear.RowParallelLinear(64, 16, bias=False)
        qkv.weight_loader(qkv.weight, torch.rand(128, 16))
        out.weight_loader(out.weight, torch.rand(16, 64))
        self.runner.model = torch.nn.Sequential(qkv, out)

    def _page(self, writer, key):
        size = self.host.size_per_token * rig.PAGE_TOKENS // (2 * len(self.heads))
        names = [f"{writer} {half} {head} {key}" for half in "KV" for head in self.heads]
        data = b"".join(hashlib.shake_128(name.encode()).digest(size) for name in names)
        return torch.frombuffer(bytearray(data), dtype=self.host.dtype)


@pytest.fixture
def server(store):
    return partial(rig.Replica, store.address, rank_class=Rank, **SHARING)


def test_pages_pass_between_two_ranks_and_one_in_both_directions(server):
    with server(ranks=2) as two, server(ranks=1) as one, server(ranks=1, weights="second") as other:
        assert (two.backup([1], 5, "a"), one.backup([2], 5, "b")) == ([[5]] * 2, [[5]])
        assert one.prefetch(1, 5, "ab") == [["a"] * 5]
        assert two.prefetch(2, 5, "ab") == [["b"] * 5] * 2
        assert other.prefetch(1, 5, "ab") == [[]]


@pytest.mark.parametrize(
    ("settings", "named"),
    [
        ({"hicache_mem_layout": "page_first"}, "any --hicache-mem-layout but page_head"),
        ({"weights": "of its own on each rank"}, "the weight .weight"),
    ],
)
def test_what_cannot_be_cut_by_head_is_refused_by_name(server, settings, named):
    with pytest.raises(rig.RankError, match=f"cannot share {named}"):
        server(ranks=2, **settings)
