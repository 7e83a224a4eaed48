"""A router that has only a server's recipe finds that server's blocks from token ids."""

import pytest
from engines.test_vllm_beside_others import eagle  # noqa: F401
from engines.test_vllm_hybrid import MODELS
from engines.vllm_rig import BLOCK
from msgspec.structs import replace
from vllm.utils.hashing import sha256_cbor
from vllm.v1.core.kv_cache_utils import get_request_block_hasher

from kvpact import Catalog
from kvpact.adapters.recipes import read_recipe

PROMPT = list(range(100, 100 + 20 * BLOCK + 5))


@pytest.fixture
def path(tmp_path):
    return tmp_path / "recipe.json"


def peeked_tokens(cluster, path, prompt, tenant=None, cache_salt=None):
    recipe = read_recipe(path.read_bytes())
    with Catalog(cluster.store, recipe.identity) as catalog:
        peek = catalog.peek(recipe.hashes(prompt, tenant, cache_salt), tenant, timeout_s=20)
    return recipe.tokens_in(peek.leading_hits)


@pytest.mark.parametrize("model", ["plain", "eagle", "alternating", "two block sizes"])
def test_a_peek_foretells_what_another_server_reloads(cluster, start, path, model, request):
    engine = request.getfixturevalue("eagle") if model == "eagle" else {}
    options = {"cache": MODELS.get(model, {}), "engine": engine}
    start(recipe_file=str(path), **options).generate(PROMPT)
    prompt = PROMPT[: 12 * BLOCK + 3] + PROMPT[: 4 * BLOCK]
    foretold = peeked_tokens(cluster, path, prompt)
    assert 11 * BLOCK <= foretold == start(**options).generate(prompt)


def test_tenants_and_salts_are_told_apart(cluster, start, path):
    engine = start(recipe_file=str(path))
    engine.generate(PROMPT, arguments={"kvpact_tenant": "acme"}, cache_salt="own")
    asked = [("acme", "own"), ("acme", None), (None, "own")]
    assert [peeked_tokens(cluster, path, PROMPT, *who) for who in asked] == [20 * BLOCK, 0, 0]


def test_the_recipe_follows_the_generation(cluster, start, path):
    engine = start(recipe_file=str(path), follow_weight_version=True)
    engine.generate(PROMPT)
    engine.scheduler.connector.name_weights("later")
    engine.generate(PROMPT[::-1], new_tokens=3)
    assert peeked_tokens(cluster, path, PROMPT) == 0
    assert peeked_tokens(cluster, path, PROMPT[::-1]) == 20 * BLOCK


def test_cbor_hashes_are_vllms_own(start, path):
    engine = start(recipe_file=str(path))
    engine.generate(PROMPT)
    recipe = replace(read_recipe(path.read_text()), algorithm="sha256_cbor")
    (request := engine.add(PROMPT, cache_salt="own")).block_hashes = []
    own = get_request_block_hasher(BLOCK, sha256_cbor)(request)
    assert len(own) == 20 and [each[16:48] for each in recipe.hashes(PROMPT, None, "own")] == own
