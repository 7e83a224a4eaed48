"""No page of old weights is served, through SGLang's real weight updater and cache flush."""

import random

import pytest
from engines.sglang_rig import Replica, store_node

from kvpact.adapters.sglang.weights import WeightVersions

PAGES = 3
DISK = ("update_weights_from_disk", "UpdateWeightFromDiskReqInput")
IPC = ("update_weights_from_ipc", "UpdateWeightsFromIPCReqInput")
BEGIN = ("begin_weight_update", "BeginWeightUpdateReqInput")
BUCKET = ("update_weights_from_distributed", "UpdateWeightsFromDistributedReqInput")
CHECK = ("check_weights", "CheckWeightsReqInput")
RELEASE = ("release_memory_occupation", "ReleaseMemoryOccupationReqInput")
RESUME = ("resume_memory_occupation", "ResumeMemoryOccupationReqInput")
END = ("end_weight_update", "EndWeightUpdateReqInput")


@pytest.fixture
def store():
    with store_node() as node:
        yield node.address


@pytest.fixture
def server(store):
    """Two ranks on ckpt-1, which have stored prompt 1."""
    with Replica(store, ranks=2) as replica:
        assert saves(replica, 1, "old")
        assert served(replica, 1) == "old"
        yield replica


def saves(replica, prompt, writer):
    (count,) = {counts[0] for counts in replica.backup([prompt], PAGES, writer)}
    return count == PAGES


def served(replica, prompt):
    """Whose pages every rank gets, or None for a miss."""
    (found,) = {tuple(pages) for pages in replica.prefetch(prompt, PAGES, ["old", "new"])}
    assert found in ((), ("old",) * PAGES, ("new",) * PAGES)
    return found[0] if found else None


def from_disk(replica, to="second", **fields):
    return all(replica.update(*DISK, to=to, model_path="next", **fields))


def bucket(replica, to="second", **fields):
    return all(replica.update(*BUCKET, to=to, names=[], dtypes=[], shapes=[], **fields))


def served_to_a_new_server(store, weight_version, prompt, weights="second"):
    with Replica(store, ranks=2, weight_version=weight_version, weights=weights) as replica:
        return served(replica, prompt)


def test_a_fleet_rolls_to_named_weights(store):
    with Replica(store) as a, Replica(store) as b:
        assert saves(a, 1, "old")
        assert from_disk(a, weight_version="ckpt-2")
        assert served(a, 1) is None
        assert saves(a, 1, "new")
        assert served(b, 1) == "old"
        assert from_disk(b, weight_version="ckpt-2")
        assert served(b, 1) == "new"


def test_unnamed_updates_share_pages_only_where_the_weights_are_equal(store, server):
    with Replica(store, ranks=2) as other:
        assert from_disk(server) and from_disk(other, to="third")
        assert served(server, 1) is None
        assert saves(server, 1, "new")
        assert (served(server, 1), served(other, 1)) == ("new", None)
        assert from_disk(other)
        assert served(other, 1) == "new"
        assert from_disk(other, to="first")
        assert served(other, 1) == "old"


def test_an_update_that_changes_nothing_keeps_the_pages(server):
    server.compute_a_page()
    assert from_disk(server, to="first", flush_cache=False)
    assert served(server, 1) == "old"


def test_a_checkpoint_engine_update_is_seen(store, server):
    assert all(server.update(*IPC, to="second", zmq_handles={}, weight_version="ckpt-2"))
    assert served(server, 1) is None
    assert saves(server, 1, "new")
    assert served_to_a_new_server(store, "ckpt-2", 1) == "new"


def test_the_weight_checker_is_seen_when_it_scrambles_the_weights(store, server):
    assert all(server.update(*CHECK, action="snapshot"))
    assert served(server, 1) == "old"
    assert all(server.update(*CHECK, action="reset_tensors"))
    assert served(server, 1) is None
    assert saves(server, 2, "new")
    assert served_to_a_new_server(store, "ckpt-1", 2, weights="first") is None


def test_weights_that_change_while_asleep_are_seen(server):
    for weights, found in [("first", "old"), ("whatever the memory held", None)]:
        assert all(server.update(*RELEASE, tags=["weights"]))
        server.overwrite(weights)
        server.flush_cache()
        assert served(server, 1) is None
        assert all(server.update(*RESUME, tags=["weights"]))
        assert served(server, 1) == found


def test_a_flush_finds_a_change_on_any_rank_and_keeps_unchanged_pages(server):
    server.flush_cache()
    assert served(server, 1) == "old"
    server.overwrite(["first", "second"])
    server.flush_cache()
    assert served(server, 1) is None
    assert saves(server, 1, "new")


def test_a_page_depends_on_the_weights_of_other_attention_groups(store):
    with Replica(store, ranks=2, attn_dp_size=2) as server:
        assert saves(server, 1, "old")
        server.request_flush()
        assert served(server, 1) == "old"
        assert from_disk(server, to=["first", "second"])
        assert served(server, 1) is None


def test_old_image_embeddings_do_not_outlive_an_update(server):
    server.keep_an_image_embedding()
    assert from_disk(server, flush_cache=False)
    assert server.image_embeddings() == [0, 0]


def test_pages_left_in_the_cache_are_not_stored_under_the_new_name(store, server):
    server.compute_a_page()
    assert from_disk(server, weight_version="ckpt-2", flush_cache=False)
    assert served(server, 1) is None
    assert not saves(server, 2, "old")
    server.flush_cache()
    assert saves(server, 2, "new")
    assert served_to_a_new_server(store, "ckpt-2", 2) == "new"


def test_a_session_takes_effect_at_its_end(store, server):
    assert all(server.update(*BEGIN))
    assert bucket(server, weight_version="ckpt-2")
    assert served(server, 1) is None
    assert not saves(server, 1, "old")  # half of the weights are new
    assert bucket(server)
    assert all(server.update(*END))
    assert saves(server, 1, "new")
    assert served_to_a_new_server(store, "ckpt-2", 1) == "new"


def test_pages_computed_during_a_session_wait_for_a_flush(server):
    server.update(*BEGIN)
    bucket(server, weight_version="ckpt-2")
    server.compute_a_page()
    server.update(*END)
    assert not saves(server, 1, "old")
    server.flush_cache()
    assert saves(server, 1, "new")


def test_an_update_that_fails_half_way_shares_with_neither_side(store, server):
    assert not from_disk(server, to="half of each", weight_version="ckpt-2", loads=False)
    assert served(server, 1) is None
    assert saves(server, 2, "new")
    assert served_to_a_new_server(store, "ckpt-1", 2, weights="first") is None
    assert served_to_a_new_server(store, "ckpt-2", 2) is None


def test_a_name_does_not_make_other_weights_share(store, server):
    assert from_disk(server, weight_version="ckpt-1")
    assert served(server, 1) is None
    assert saves(server, 2, "new")
    assert served_to_a_new_server(store, "ckpt-1", 2, weights="first") is None


def test_a_canary_rolls_back_into_the_fleets_pages(store, server):
    assert from_disk(server, weight_version="ckpt-2")
    assert saves(server, 1, "new")
    assert from_disk(server, to="first", weight_version="ckpt-1")
    assert served(server, 1) == "old"
    assert saves(server, 2, "old")
    assert served_to_a_new_server(store, "ckpt-1", 2, weights="first") == "old"


def test_an_earlier_name_for_other_weights_finds_none_of_its_pages(server):
    assert from_disk(server, weight_version="ckpt-2")
    assert served(server, 1) is None
    assert from_disk(server, to="third", weight_version="ckpt-1")
    assert served(server, 1) is None
    assert saves(server, 1, "new")


def test_a_rank_that_makes_no_call_between_two_updates_keeps_up(server):
    assert from_disk(server, weight_version="ckpt-2")
    assert server.backup([2], PAGES, "old", skip=(1, 2)) == [[0], [0]]
    assert from_disk(server, to="third", weight_version="ckpt-3")
    assert saves(server, 3, "new")
    for name in ("ckpt-1", "ckpt-2"):  # and between two returns
        assert from_disk(server, to="first", weight_version=name)
        assert server.backup([4], PAGES, "old", skip=(1, 4)) == [[0], [0]]
    assert from_disk(server, to="first", weight_version="ckpt-1")
    assert served(server, 1) == "old"


def test_an_update_while_detached_is_seen(server):
    assert all(ok for ok, _ in server.detach())
    assert all(ok for ok, _ in server.attach())
    assert served(server, 1) == "old"
    server.detach()
    assert from_disk(server)
    assert all(ok for ok, _ in server.attach())
    assert served(server, 1) is None
    assert saves(server, 1, "new")


def test_nothing_is_stored_on_top_of_what_another_backend_may_have_loaded(server, tmp_path):
    server.detach()
    assert all(ok for ok, _ in server.attach_another(str(tmp_path)))
    server.compute_a_page(), server.detach()
    assert all(ok for ok, _ in server.attach())
    assert not saves(server, 2, "new")
    server.request_flush()
    assert saves(server, 2, "new")


def test_clearing_the_backend_hides_its_pages_from_this_server_only(store, server):
    assert all(server.clear_storage())
    assert served(server, 1) is None
    assert saves(server, 1, "new")
    assert served_to_a_new_server(store, "ckpt-1", 1, weights="first") == "old"


@pytest.mark.parametrize("seed", range(50))
def test_a_version_never_names_pages_of_two_sets_of_weights(seed):
    rng, weights = random.Random(seed), WeightVersions("0")
    loaded, cached, in_session, stored = b"0", set(), False, {}
    for _ in range(200):
        event = rng.choice(["compute", "compute", "flush", "step", "update", "rename", "clear"])
        if event == "compute":
            cached.add(loaded)
        elif event == "flush":
            cached.clear()
        elif event in ("step", "update"):
            weights.suspend()
            loaded, in_session = b"%d" % rng.randrange(4), event == "step"
        elif event == "rename":
            weights.rename(str(rng.randrange(3)), cache_is_empty=not cached)
        elif event == "clear":
            weights.hide_stored_pages(rng.randbytes(16))
        if event in ("flush", "step", "update"):
            weights.mix() if in_session else weights.resume(loaded, cache_is_empty=not cached)
        if version := weights.current:
            assert cached <= {loaded}
            assert stored.setdefault(version.fingerprint, loaded) == loaded
            assert weights.generations[version.number] == version.generation
    assert len(stored) > 1


def test_weights_that_are_written_past_the_engine_store_nothing_under_the_old_ones(store, server):
    server.overwrite(["first", "second"])
    assert not saves(server, 2, "new")
    assert served_to_a_new_server(store, "ckpt-1", 2, weights="first") is None
    server.request_flush()
    assert saves(server, 2, "new")
