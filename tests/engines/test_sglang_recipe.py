"""A router that has only a server's recipe finds that server's pages from token ids."""

import pytest
from engines import sglang_rig as rig
from engines.test_sglang_terms import ACME, PAGES, server  # noqa: F401

from kvpact import Catalog
from kvpact.adapters.recipes import read_recipe


def test_a_peek_finds_the_pages_of_each_tenant_and_salt(cluster, request, tmp_path):
    engine = request.getfixturevalue("server")(recipe_file=str(path := tmp_path / "recipe.json"))
    engine.serve(1)
    engine.serve(2, ACME)
    engine.serve(3, ACME, cache_salt="own")
    recipe = read_recipe(path.read_bytes())
    with Catalog(cluster.store, recipe.identity) as catalog:
        for own, (tenant, salt) in enumerate([(None, None), ("acme", None), ("acme", "own")], 1):
            for prompt in (1, 2, 3):
                hashes = recipe.hashes(rig._tokens(prompt, PAGES + 2), tenant, salt)
                hits = catalog.peek(hashes, tenant, timeout_s=20).leading_hits
                assert recipe.tokens_in(hits) == (prompt == own) * PAGES * rig.PAGE_TOKENS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K881")
def test_a_peek_finds_the_pages_of_a_request_that_names_an_expiry(cluster, request, tmp_path):
    engine = request.getfixturevalue("server")(recipe_file=str(path := tmp_path / "recipe.json"))
    engine.serve(1, {"kvpact_expire_s": 600})
    recipe = read_recipe(path.read_bytes())
    with Catalog(cluster.store, recipe.identity) as catalog:
        assert catalog.peek(recipe.hashes(rig._tokens(1, PAGES)), timeout_s=20).leading_hits
