"""`kvpact gateway`, as a router would call it."""

import json
import subprocess
import sys
import time
from contextlib import closing
from http.client import HTTPConnection
from itertools import pairwise
from select import select

import msgspec
import pytest
from cluster import eventually
from hypothesis import given, settings
from hypothesis import strategies as st
from routers.chains import chain, store

from kvpact.adapters.recipes import SglangRecipe, VllmRecipe, read_recipe
from kvpact.gateway.queries import Query
from kvpact.harness.cluster.process import Process

SOME = "ab" * 16
RECIPE = VllmRecipe(SOME, SOME, 16, "sha256", SOME * 2)


def start_gateway(cluster, **environment):
    """Returns a function that makes a request, on one connection for as long as that lasts."""
    address = cluster.address()
    words = ["gateway", "--store", cluster.store, "--listen", address]
    gateway = Process("gateway", [sys.executable, "-m", "kvpact", *words], cluster.context)
    gateway.env |= environment
    cluster.callback(gateway.kill)
    gateway.start()
    connection = cluster.enter_context(closing(HTTPConnection(address, timeout=30)))

    def call(path, body=None, **headers):
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        connection.request("GET" if body is None else "POST", path, body, headers)
        answer = connection.getresponse()
        text = answer.read().decode()
        return answer.status, text if path == "/metrics" else json.loads(text)

    call.address = address
    return call


def test_it_answers_for_hashes_and_for_tokens_and_counts_them(cluster):
    replica = cluster.replica(1)
    call, identity = start_gateway(cluster), replica.ranks[0].identity
    hashes = [each.hex() for each in store(replica, chain("a", 20)) + chain("b", 3)]
    for path in ("/peek", "/prefetch"):
        answer = call(path, {"identity": identity, "hashes": hashes, "timeout_s": 20})
        assert answer == (200, {"leading_hits": 20, "reason": "absent"})
    recipe, tokens = SglangRecipe(identity, SOME, 4), list(range(42))
    store(replica, recipe.hashes(tokens[:30], "0012"), tenant="0012")
    query = {"recipe": msgspec.to_builtins(recipe), "tokens": tokens}
    assert call("/peek", query | {"tenant": "0012"})[1]["tokens"] == 28
    assert call("/peek", query | {"tenant": "12"})[1]["tokens"] == 0
    assert 'kvpact_gateway_blocks_total{kind="peek",outcome="hit"} 27.0' in call("/metrics")[1]


def test_a_query_that_is_long_to_hash_is_bounded_and_holds_up_no_other(cluster):
    cluster.node()
    call = start_gateway(cluster)
    odd = msgspec.to_builtins(RECIPE) | {"block_tokens": 1, "period_hashes": 128}
    query = {"recipe": odd | {"tokens_ahead": 256}, "tokens": [1] * (1 << 18)}
    assert call("/peek", query | {"tokens": [1] * (1 << 19)})[0] == 400
    with closing(HTTPConnection(call.address, timeout=60)) as slow:
        slow.request("POST", "/peek", json.dumps(query))
        times_s = [time.monotonic()]
        while not select([slow.sock], [], [], 0)[0]:
            call("/livez")
            times_s.append(time.monotonic())
    assert (
        max(after - before for before, after in pairwise(times_s)) < (times_s[-1] - times_s[0]) / 2
    )


def test_an_empty_salt_is_none_to_sglang():
    recipe = SglangRecipe(SOME, SOME, 4)
    assert recipe.hashes(range(8), cache_salt="") == recipe.hashes(range(8))


def test_it_is_ready_only_while_the_store_answers(cluster):
    node = cluster.node()
    call = start_gateway(cluster)
    eventually(lambda: call("/readyz")[0] == 200)
    node.kill()
    query = {"identity": SOME, "hashes": ["00"]}
    eventually(lambda: call("/peek", query)[1]["reason"] == "node_unhealthy")
    eventually(lambda: call("/readyz")[0] == 503)
    assert call("/livez")[0] == 200


def test_it_notices_a_silent_store_without_being_asked(cluster):
    node = cluster.node()
    call = start_gateway(cluster)
    eventually(lambda: call("/readyz")[0] == 200)
    node.pause()
    eventually(lambda: call("/readyz")[0] == 503, 10)
    node.resume()
    eventually(lambda: call("/readyz")[0] == 200, 10)


def test_bad_requests_get_a_reason(cluster):
    cluster.node()
    call = start_gateway(cluster)
    for body, words in [
        (b"{", "JSON"),
        ("{}".encode("utf-16"), "UTF-8"),
        ({"identity": SOME}, "either"),
        ({"identity": SOME, "hashes": ["xy"]}, "hex"),
        ({"identity": SOME, "hashes": [""]}, "bytes"),
        ({"identity": SOME, "hashes": [], "tennant": "a"}, "tennant"),
        ({"identity": SOME, "hashes": [], "tenant": 12}, "tenant"),
        ({"recipe": msgspec.to_builtins(RECIPE), "tokens": [-1]}, "integers"),
    ]:
        status, answer = call("/peek", body)
        assert status == 400 and words in answer["error"]
    assert call("/peek", b"", **{"Content-Length": "9" * 5000})[0] == 400
    assert call("/peek", b"", **{"Content-Length": str((16 << 20) + 1)})[0] == 413
    assert call("/other")[0] == 404
    assert call(
        "/peek", b"\xef\xbb\xbf" + b'{"identity": "%b", "hashes": []}\r\n' % SOME.encode()
    ) == (
        200,
        {"leading_hits": 0, "reason": None},
    )


@pytest.mark.parametrize("saved", ["open sesame\n", "\ufeffopen sesame\r\n"])
def test_a_token_is_checked(cluster, saved):
    cluster.node()
    call = start_gateway(cluster, KVPACT_GATEWAY_TOKEN=saved)
    query = {"identity": SOME, "hashes": []}
    assert call("/peek", query)[0] == 401
    assert call("/peek", query, Authorization="Bearer op\xe9n")[0] == 401
    assert call("/peek", query, Authorization="Bearer open sesame")[0] == 200


def test_beyond_loopback_it_needs_a_token(own_network):
    words = ["gateway", "--store", "127.0.0.1:7400", "--listen", "0.0.0.0:0"]
    command = ["unshare", "-rn", sys.executable, "-m", "kvpact", *words]
    refused = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert refused.returncode == 2 and "KVPACT_GATEWAY_TOKEN" in refused.stderr


@pytest.mark.parametrize("saved", ["{}", "\ufeff{}\r\n", " {}\n\n"])
def test_a_recipe_reads_however_it_was_saved(saved):
    text = saved.format(msgspec.json.encode(RECIPE).decode())
    assert read_recipe(text) == read_recipe(text.encode()) == RECIPE
    with pytest.raises(ValueError, match="UTF-8"):
        read_recipe(text.encode("utf-16"))


_values = st.none() | st.integers() | st.floats() | st.text(max_size=4) | st.just(SOME)
_changes = st.dictionaries(st.sampled_from(VllmRecipe.__struct_fields__), _values, max_size=1)
_recipes = _changes.map(msgspec.to_builtins(RECIPE).__or__)
_fields = st.dictionaries(
    st.sampled_from(Query.__struct_fields__), _values | st.lists(_values) | _recipes, max_size=2
)


@settings(max_examples=300, derandomize=True, deadline=None)
@given(st.booleans(), _fields)
def test_any_query_is_a_question_or_a_value_error(by_tokens, changes):
    query = {"identity": SOME, "hashes": ["00"]}
    if by_tokens:
        query = {"recipe": msgspec.to_builtins(RECIPE), "tokens": list(range(40))}
    try:
        question = Query.parse(json.dumps(query | changes).encode()).question(False)
    except ValueError:
        assert changes
    else:
        assert len(question.identity) == 16 and 0 < question.timeout_s <= 3600
        assert all(0 < len(each) <= 64 for each in question.hashes)
