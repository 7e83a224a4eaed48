"""Whatever endpoint of vLLM's server a request comes by, it is stored as its tenant's or not."""

from contextlib import contextmanager

import pytest
from cluster import Cluster, eventually
from engines.vllm_rig import MODEL, transfer_config
from engines.vllm_server import Server

from kvpact.cli import main

pytestmark = pytest.mark.timeout(900)

TEXT = "A secret of the tenant's. " * 20
SCORING = {"query": TEXT, "items": ["a"], "label_token_ids": [5, 6]}
ACME = {"kvpact_tenant": "acme"}


@contextmanager
def serving(folder, *options):
    with Cluster() as cluster:
        store = cluster.node()
        settings = {"store": store.address, "generation": "first", "pool_size": "64MiB"}
        server = Server(cluster, MODEL, transfer_config(settings), folder / "log", *options)
        server.wait_ready()
        server.store = store
        yield server


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    """With these options, only the plugin brings kvpact into the API server's process."""
    options = "--disable-log-stats", "--disable-hybrid-kv-cache-manager"
    with serving(tmp_path_factory.mktemp("server"), *options) as server:
        yield server


def blocks_stored_by(server, path, **body):
    before = server.store.stats().blocks
    server.post(path, model="model", vllm_xargs=ACME, **body)
    server.wait_for_offloads()
    return server.store.stats().blocks - before


def assert_all_are_acmes(server):
    assert main(["erase", "acme", "--store", server.store.address, "--yes"]) == 0
    eventually(lambda: not server.store.stats().blocks)


def test_a_beam_search_keeps_its_tenant(server):
    beams = {"use_beam_search": True, "n": 2, "max_tokens": 2}
    assert blocks_stored_by(server, "/v1/completions", prompt=f"Beams. {TEXT}", **beams)
    assert_all_are_acmes(server)


def test_scoring_keeps_its_tenant_and_its_salt(server):
    for salt in "ab":
        assert blocks_stored_by(server, "/generative_scoring", cache_salt=salt, **SCORING)
    assert_all_are_acmes(server)


def test_pooling_keeps_its_tenant(tmp_path):
    with serving(tmp_path, "--runner", "pooling", "--convert", "embed") as server:
        assert blocks_stored_by(server, "/v1/embeddings", input=TEXT)
        assert_all_are_acmes(server)


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/completions", {"prompt": TEXT}),
        ("/v1/completions", {"prompt": TEXT, "stream": True}),
        ("/generative_scoring", SCORING),
    ],
    ids=["whole", "stream", "scoring"],
)
def test_any_answer_tells_of_a_wrong_argument(server, path, body):
    reply = server.post(path, model="model", vllm_xargs={"kvpact_expire_s": "60"}, **body)
    assert reply.text.count("kvpact_error") == 1


@pytest.mark.parametrize("stream", [False, True])
def test_a_misplaced_tenant_is_not_ignored(server, stream):
    before = server.store.stats().published
    reply = server.post(
        "/v1/completions", model="model", prompt=f"2. {TEXT}", stream=stream, **ACME
    )
    server.wait_for_offloads()
    assert (reply.text.count("kvpact_error"), server.store.stats().published) == (1, before)
