"""A provider's two real servers, one with two ranks and one with a single rank and a shorter limit.

Their sums are rounded differently, so one's blocks give the other nearly its own log-probabilities.
"""

import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from cluster import Cluster
from engines.floods import flooded
from engines.test_vllm_generation import PREFIX, new_prompt, offload
from engines.vllm_rig import FOR_DECODER, FOR_PREFILLER, MODEL, transfer_config
from engines.vllm_server import BLOCK, Server

pytestmark = [pytest.mark.timeout(900), pytest.mark.xdist_group("split")]

ROUNDING = 0.05  # it is about 0.003, and with the heads in reverse the difference is 1.1


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("split")
    with Cluster() as cluster:
        for _ in range(2):
            cluster.node("512MiB")
        settings = {"store": cluster.store, "generation": "first", "pool_size": "16MiB"}
        settings |= {"prefill_wait_s": 100, "prefill_retain_s": 60}  # a step takes seconds on CPUs
        transfer = transfer_config(settings | {"share_across": ["tensor_parallel_size"]})
        two = Server(cluster, MODEL, transfer, folder / "two.log", "-tp", "2")
        one = Server(cluster, MODEL, transfer, folder / "one.log", "--max-model-len", "512")
        two.wait_ready(), one.wait_ready()
        yield SimpleNamespace(cluster=cluster, two=two, one=one)


def likeliest(answer):
    return sorted(answer.logprobs[0].values())


def counted(server, what, outcome):
    return server.metric(f'vllm:kvpact_{what}_total.*"{outcome}"')


def test_blocks_pass_between_two_ranks_and_one_in_both_directions(fleet):
    for writer, reader in ((fleet.two, fleet.one), (fleet.one, fleet.two)):
        _, warm = offload(writer, prompt := new_prompt())
        before, reloaded = counted(reader, "blocks", "reloaded"), reader.complete(prompt)
        assert (reloaded.reused, counted(reader, "blocks", "reloaded")) == (PREFIX, before + 10)
        assert likeliest(reloaded) == pytest.approx(likeliest(warm), abs=ROUNDING)
        writer.post("/reset_prefix_cache")
        assert writer.complete(prompt) == warm


def test_every_one_of_100_prefills_reaches_the_decoder_through_a_flooded_store(fleet):
    def as_a_proxy(seed):
        rng = random.Random(f"prefill {seed}")
        prompt = [rng.randrange(100, 20000) for _ in range(rng.randint(BLOCK + 1, 5 * BLOCK))]
        body = {"model": "model", "prompt": prompt, "max_tokens": 1}
        reply = fleet.two.post("/v1/completions", **body, kv_transfer_params=FOR_PREFILLER).json()
        fleet.one.complete(prompt, kv_transfer_params=reply["kv_transfer_params"])
        return (len(prompt) - 1) // BLOCK

    def counts():
        outcomes = (
            ("blocks", "reloaded"),
            ("requests", "prefill_hit"),
            ("requests", "prefill_missed"),
        )
        return [counted(fleet.one, *each) for each in outcomes]

    reloaded, hit, missed = counts()
    with flooded(fleet.cluster), ThreadPoolExecutor(16) as clients:
        blocks = sum(clients.map(as_a_proxy, range(100)))
    assert counts() == [reloaded + blocks, hit + 100, missed]
    assert counted(fleet.two, "blocks", "not_retained") == 0


def test_a_proxy_may_call_both_servers_at_once(fleet):
    prompt = new_prompt()
    with ThreadPoolExecutor() as proxy:
        decoded = proxy.submit(fleet.two.complete, prompt, kv_transfer_params=FOR_DECODER)
        cold = fleet.one.complete(prompt, kv_transfer_params=FOR_PREFILLER)
    assert decoded.result().reused == PREFIX
    assert likeliest(decoded.result()) == pytest.approx(likeliest(cold), abs=ROUNDING)


def test_a_clients_tenant_is_kept_apart_and_its_mistakes_stop_nothing(fleet):
    prompt, acme = new_prompt(), {"vllm_xargs": {"kvpact_tenant": "007"}}
    offload(fleet.two, prompt, **acme)
    for server in (fleet.two, fleet.one):
        assert not server.complete(prompt, vllm_xargs={"kvpact_tenant": str(id(server))}).reused
        body = {"model": "model", "prompt": prompt[:40], "vllm_xargs": {"kvpact_tenant": 7}}
        reply = server.post("/v1/completions", **body, max_tokens=1).json()
        assert "Expected `str" in reply["kv_transfer_params"]["kvpact_error"]
    assert fleet.one.complete(prompt, **acme).reused == PREFIX
