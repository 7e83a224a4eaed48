"""Real generation. A right reload gives exactly the log-probabilities of a local prefix-cache hit,
and a right recomputation exactly those of a cold run."""

import importlib.metadata
import itertools
import json
import mmap
import random
import re
import shutil
import socket
import time
from base64 import urlsafe_b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from hashlib import sha256
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
import requests
import torch
import transformers
from cluster import Cluster, eventually
from disk.nodes import await_commit, disk_flags, quiet_folder
from durable import restart
from engines.vllm_rig import MODEL, multi_config, transfer_config
from engines.vllm_server import BLOCK, Server
from huggingface_hub import hf_hub_download
from safetensors.torch import load_file, save_file

from kvpact.adapters.code import _edited_files
from kvpact.cli import main
from kvpact.protocol.version import PROTOCOL_VERSION

pytestmark = pytest.mark.timeout(900)

ADAPTABLE_MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"  # vLLM has no adapters for MODEL
PREFIX = 10 * BLOCK
RECOVERY_S = 10
_seeds = itertools.count()


def new_prompt():
    rng = random.Random(next(_seeds))
    return [rng.randrange(100, 20000) for _ in range(PREFIX + 7)]


@contextmanager
def two_servers(folder, model, *options, wrap=lambda transfer, _: transfer, flags=(), **settings):
    with Cluster() as cluster:
        fleet = SimpleNamespace(store=cluster.node("512MiB", *flags))
        settings |= {"store": fleet.store.address, "generation": "first", "pool_size": "64MiB"}
        for name in ("first", "second"):
            log = folder / f"{name}.log"
            transfer = wrap(transfer_config(settings), name)
            setattr(fleet, name, Server(cluster, model, transfer, log, *options))
        fleet.first.wait_ready()
        fleet.second.wait_ready()
        yield fleet


def offload(server, prompt, **extras):
    """Returns the answers of a cold run and of a local prefix-cache hit."""
    cold, warm = server.complete(prompt, **extras), server.complete(prompt, **extras)
    assert (cold.reused, warm.reused) == (0, PREFIX)
    server.wait_for_offloads()
    return cold, warm


def assert_shared(fleet, **extras):
    prompt, failures = new_prompt(), fleet.second.log.count("KV load failure")
    _, warm = offload(fleet.first, prompt, **extras)
    assert fleet.second.complete(prompt, **extras) == warm
    assert fleet.second.log.count("KV load failure") == failures  # which `reused` does not show


def assert_shared_again(fleet):
    time.sleep(RECOVERY_S)
    assert_shared(fleet)


@pytest.fixture(scope="module")
def checkpoint(tmp_path_factory):
    """Writes the model again with its first layer's attention weights scaled."""

    def write(scale):
        folder = tmp_path_factory.mktemp("checkpoint")
        tensors = load_file(hf_hub_download(MODEL, "model.safetensors"))
        tensors["gpt_neox.layers.0.attention.query_key_value.weight"] *= scale
        save_file(tensors, folder / "model.safetensors")
        for name in ("config.json", "tokenizer.json", "tokenizer_config.json"):
            shutil.copy(hf_hub_download(MODEL, name), folder)
        return str(folder)

    return write


def load_weights(server, folder):
    server.post("/collective_rpc", method="reload_weights", kwargs={"weights_path": folder})


def name_weights(server, name):
    server.post("/update_weight_version", new_version=name)


@contextmanager
def one_new_bit_flipped(store):
    """Damages the middle of what the store node takes in meanwhile, in its own memory."""
    files = Path(f"/proc/{store.process.pid}/fd").iterdir()
    path = next(path for path in files if "memfd:" in str(path.readlink()))
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as arena:
        before = arena[:]
        yield
        page = mmap.PAGESIZE
        changed = [
            at
            for at in range(0, len(arena), page)
            if arena[at : at + page] != before[at : at + page]
        ]
        arena[changed[len(changed) // 2] + page // 2] ^= 1


def write_adapter(folder, seed):
    folder.mkdir()
    generator = torch.Generator().manual_seed(seed)
    layer = "base_model.model.model.layers.0.self_attn.v_proj"
    shapes = {f"{layer}.lora_A.weight": (8, 576), f"{layer}.lora_B.weight": (192, 8)}
    tensors = {name: torch.randn(shape, generator=generator) / 8 for name, shape in shapes.items()}
    save_file(tensors, folder / "adapter_model.safetensors")
    config = {"r": 8, "lora_alpha": 8, "target_modules": ["v_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    return folder


@pytest.fixture(scope="class")
def fleet(tmp_path_factory):
    folder, options = tmp_path_factory.mktemp("eight"), ("--tensor-parallel-size", "8")
    with two_servers(folder, MODEL, *options) as fleet:
        yield fleet


@pytest.mark.xdist_group("eight")
class TestEightRanks:
    def test_a_reload_equals_a_local_hit(self, fleet):
        before = fleet.store.stats()
        assert_shared(fleet)
        after = fleet.store.stats()
        assert after.slices_in - before.slices_in == 8 * 10
        assert after.slices_out - before.slices_out == 8 * 10
        assert fleet.second.metric('vllm:kvpact_blocks_total.*"reloaded"') == 10
        assert fleet.first.metric('vllm:kvpact_misses_total.*"never_stored"')

    def test_the_ranks_share_one_executor(self, fleet):
        family = psutil.Process(fleet.first.process.pid).children(recursive=True)
        ours = [each for each in family if "kvpact.executor" in " ".join(each.cmdline())]
        assert sorted(len(each.children()) for each in ours) == [0] * 8 + [1]  # and eight keepers

    def test_a_salt_separates_blocks(self, fleet):
        prompt = new_prompt()
        cold, warm = offload(fleet.first, prompt, cache_salt="a")
        assert fleet.second.complete(prompt, cache_salt="b") == cold
        assert fleet.second.complete(prompt) == cold
        assert fleet.second.complete(prompt, cache_salt="a") == warm

    def test_a_damaged_slice_is_recomputed_and_replaced(self, fleet):
        prompt = new_prompt()
        with one_new_bit_flipped(fleet.store):
            offload(fleet.first, prompt)
        answer = fleet.second.complete(prompt)
        # The reply counts the tokens that the match found; the log, those that did not arrive.
        (lost,) = re.findall(r"KV load failure.*\((\d+) tokens affected", fleet.second.log)
        kept = PREFIX - int(lost)
        assert kept < PREFIX
        # A local hit of that length, left by a prompt that parts from ours there.
        fleet.first.complete(prompt[:kept] + new_prompt()[kept:], cache_salt="x")
        assert fleet.first.complete(prompt, cache_salt="x") == (kept, answer.logprobs)
        fleet.second.wait_for_offloads()
        fleet.first.post("/reset_prefix_cache")
        assert fleet.first.complete(prompt).reused == PREFIX
        assert "KV load failure" not in fleet.first.log  # which `reused` does not show

    def test_a_paused_store(self, fleet):
        prompt = new_prompt()
        cold, _ = offload(fleet.first, prompt)
        fleet.store.pause()
        try:
            assert fleet.second.complete(prompt) == cold
            offload(fleet.second, new_prompt())
        finally:
            fleet.store.resume()
        assert_shared_again(fleet)

    def test_a_dead_store(self, fleet):
        prompt = new_prompt()
        cold, _ = offload(fleet.first, prompt)
        fleet.store.kill()
        assert fleet.second.complete(prompt) == cold
        offload(fleet.second, new_prompt())
        fleet.store.start()
        assert_shared_again(fleet)


@pytest.fixture(scope="class")
def pair(tmp_path_factory):
    folder, options = tmp_path_factory.mktemp("two"), ("--tensor-parallel-size", "2")
    with two_servers(folder, MODEL, *options, follow_weight_version=True) as fleet:
        yield fleet


@pytest.mark.xdist_group("updates")
class TestWeightUpdates:
    @pytest.mark.parametrize(
        ("reset", "scale"),
        [
            ("/reset_prefix_cache?reset_external=true", 1.1),
            ("/reset_prefix_cache", 1.2),
            (None, 1.3),
        ],
    )
    def test_sharing_follows_the_weights(self, pair, checkpoint, reset, scale):
        def update(server):
            load_weights(server, checkpoint(scale))
            if reset:
                server.post(reset)

        prompt = new_prompt()
        old, _ = offload(pair.first, prompt)
        update(pair.second)
        new, warm = offload(pair.second, prompt)
        assert new.logprobs != old.logprobs
        offload(pair.second, unshared := new_prompt())
        assert pair.first.complete(unshared).reused == 0
        update(pair.first)
        assert pair.first.complete(prompt) == warm

    def test_weights_that_come_back_find_their_blocks(self, pair, checkpoint):
        prompt = new_prompt()
        load_weights(pair.first, checkpoint(1.4))
        _, warm = offload(pair.first, prompt)
        for server in (pair.first, pair.second):
            load_weights(server, checkpoint(1.5))
            server.complete(new_prompt())
            load_weights(server, checkpoint(1.4))
            assert server.complete(prompt) == warm

    def test_a_canary_rolls_back_into_the_fleets_cache(self, pair, checkpoint):
        for server in (pair.first, pair.second):
            load_weights(server, checkpoint(1.6))
            name_weights(server, "second")
        prompt = new_prompt()
        _, warm = offload(pair.first, prompt)
        load_weights(pair.second, checkpoint(1.7))
        name_weights(pair.second, "canary")
        offload(pair.second, prompt)
        load_weights(pair.second, checkpoint(1.6))
        name_weights(pair.second, "second")
        assert pair.second.complete(prompt) == warm
        assert_shared(pair)

    def test_a_pause_keeps_the_stored_blocks_and_an_external_reset_hides_them(self, pair):
        prompt = new_prompt()
        cold, warm = offload(pair.first, prompt)
        pair.first.post("/pause?mode=wait&clear_cache=true")
        pair.first.post("/resume")
        assert pair.first.complete(prompt) == warm
        assert pair.first.post("/reset_prefix_cache?reset_external=true").json()["success"]
        assert pair.first.complete(prompt) == cold


def test_new_weights_at_the_same_path_share_nothing(cluster, checkpoint, tmp_path):
    settings = {"store": cluster.node("512MiB").address, "generation": "g", "pool_size": "64MiB"}
    prompt, answers = new_prompt(), []
    for scale in (1.0, 1.1):
        shutil.copytree(checkpoint(scale), tmp_path / "model", dirs_exist_ok=True)
        server = Server(cluster, tmp_path / "model", transfer_config(settings), tmp_path / "log")
        server.wait_ready()
        answers.append(offload(server, prompt))  # which asserts that the first run is cold
        server.stop()
    assert answers[0] != answers[1]


SMALL = {"vocab_size": 50304, "hidden_size": 128, "intermediate_size": 128, "head_dim": 64}
SMALL |= {"num_attention_heads": 4, "num_key_value_heads": 2, "initializer_range": 0.1}
HYBRIDS = {
    "gemma3_text": {"num_hidden_layers": 6, "sliding_window": 2 * BLOCK},
    "gpt_oss": {"num_hidden_layers": 4, "sliding_window": 2 * BLOCK, "num_local_experts": 4},
}


def write_random_model(folder, kind, **fields):
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(kind, **SMALL | fields)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    transformers.AutoTokenizer.from_pretrained(MODEL).save_pretrained(folder)
    return folder


def cache_tokens(server):
    return re.search(r"KV cache size: ([\d,]+) tokens", server.log)[1]


@pytest.mark.parametrize("kind", HYBRIDS)
def test_a_hybrid_model_keeps_its_capacity_and_reloads_exactly(cluster, tmp_path, kind):
    model = write_random_model(tmp_path / "model", kind, **HYBRIDS[kind])
    options = ("--max-num-batched-tokens", "128", "--max-num-seqs", "8")
    plain = Server(cluster, model, None, tmp_path / "plain.log", *options)
    with two_servers(tmp_path, model, *options) as fleet:
        plain.wait_ready()
        assert cache_tokens(fleet.first) == cache_tokens(plain)
        assert_shared(fleet)
        stats = fleet.store.stats()
        assert 10 < stats.slices_out < stats.slices_in  # only what the windows reach


def test_ranks_that_share_a_key_value_head_store_it_once(tmp_path):
    model = write_random_model(tmp_path / "model", "llama", num_hidden_layers=2, hidden_size=256)
    with two_servers(tmp_path, model, "--tensor-parallel-size", "4") as fleet:
        assert_shared(fleet)
        stats = fleet.store.stats()
        assert (stats.slices_in, stats.slices_out) == (2 * 10, 4 * 10)


def unedited_vllm(tmp_path):
    """A path on which vLLM's record fits its files, some of which scripts/install-engine edits."""
    (folder := tmp_path / "site").mkdir()
    site = Path(importlib.metadata.distribution("vllm").locate_file(""))
    (folder / "vllm").symlink_to(site / "vllm")
    (about,) = site.glob("vllm-*.dist-info")
    record = Path(shutil.copytree(about, folder / about.name), "RECORD")
    lines = {line.partition(",")[0]: line for line in record.read_text().splitlines()}
    for place, file in _edited_files("vllm").items():
        sha = urlsafe_b64encode(sha256(file.read_bytes()).digest()).decode().rstrip("=")
        lines[str(place)] = f"{place},sha256={sha},{file.stat().st_size}"
    record.write_text("\n".join(lines.values()))
    return str(folder)


def test_servers_of_this_release_and_the_previous_one_share_blocks(cluster, tmp_path):
    previous = Path(__file__).parents[2] / ".venv-0.12"
    if not (previous / "commit").exists():
        pytest.skip("run scripts/install-previous first")
    (tmp_path / "kvpact").symlink_to(next(previous.glob("lib/*/site-packages/kvpact")))
    model = write_random_model(tmp_path / "model", "llama", num_hidden_layers=2)
    settings = {"store": cluster.node().address, "generation": "first", "pool_size": "64MiB"}
    serve = partial(Server, cluster, model, transfer_config(settings))
    old = serve(tmp_path / "old.log", "-tp", "2", env={"PYTHONPATH": str(tmp_path)})
    new = serve(tmp_path / "new.log", "-tp", "2", env={"PYTHONPATH": unedited_vllm(tmp_path)})
    old.wait_ready(), new.wait_ready()
    assert_shared(SimpleNamespace(first=old, second=new))
    assert_shared(SimpleNamespace(first=new, second=old))
    assert "all ranks' weights" in new.log and "all ranks' weights" in old.log


def test_servers_share_encrypted_blocks(tmp_path, monkeypatch):
    monkeypatch.setenv("KVPACT_ENCRYPTION_KEYS", "test:" + "1" * 64)
    model = write_random_model(tmp_path / "model", "llama", num_hidden_layers=2)
    with two_servers(tmp_path, model) as fleet:
        assert_shared(fleet)
        stats = fleet.store.stats()
        assert stats.plain_bytes_in // stats.slices_in % 1024 == 64  # which encryption adds
        assert "1" * 64 not in fleet.first.log


def test_a_compressed_cache_is_reloaded_from_memory_and_from_disk(tmp_path, cluster):
    flags = disk_flags(quiet_folder(cluster), capacity="256MiB")
    with two_servers(tmp_path, MODEL, "--dtype", "bfloat16", flags=flags) as fleet:
        assert_shared(fleet)
        _, warm = offload(fleet.first, prompt := new_prompt())
        stats = eventually(lambda: (now := fleet.store.stats()).disk_blocks == 20 and now)
        assert stats.bytes_in < 0.9 * stats.plain_bytes_in
        await_commit()
        restart(fleet.store)  # which loses its memory
        time.sleep(RECOVERY_S)
        assert fleet.second.complete(prompt) == warm
        assert fleet.store.stats().disk_hits == 10 and "KV load failure" not in fleet.second.log


def test_pipeline_stages_of_different_sizes(tmp_path, monkeypatch):
    monkeypatch.setenv("VLLM_PP_LAYER_PARTITION", "4,2")  # so that the slice sizes differ
    options = ["--tensor-parallel-size", "2", "--pipeline-parallel-size", "2"]
    with two_servers(tmp_path, MODEL, *options) as fleet:
        for server in (
            fleet.first,
            fleet.second,
        ):  # on the CPU, vLLM skips a warm-up that stages need
            server.post("/collective_rpc", method="execute_dummy_batch")
        assert_shared(fleet)


def test_a_speculated_answer_is_reloaded_for_the_next_turn(tmp_path):
    speculation = {"method": "ngram", "num_speculative_tokens": 3, "prompt_lookup_max": 2}
    with two_servers(tmp_path, MODEL, "--speculative-config", json.dumps(speculation)) as fleet:
        turn = fleet.first.extend(new_prompt()[:10] * 4, PREFIX + 7 - 40)
        fleet.first.wait_for_offloads()
        reloaded = fleet.second.complete(turn)
        assert reloaded.reused == PREFIX
        assert "KV load failure" not in fleet.second.log
        assert reloaded == fleet.first.complete(turn)


def write_eagle_head(folder, target):
    """One layer that reads the target's hidden states, with each position's next token."""
    tensors = load_file(target / "model.safetensors")
    head = {k.removeprefix("model."): v for k, v in tensors.items() if ".layers.0." in k}
    del head["layers.0.input_layernorm.weight"]
    head["fc.weight"] = torch.randn(128, 256, generator=torch.Generator().manual_seed(0)) / 16
    folder.mkdir()
    save_file(head, folder / "model.safetensors")
    config = json.loads((target / "config.json").read_text()) | {"num_hidden_layers": 1}
    (folder / "config.json").write_text(json.dumps(config))
    return folder


@pytest.mark.parametrize(("method", "reused"), [("draft_model", PREFIX), ("eagle", PREFIX - BLOCK)])
def test_a_reload_under_a_draft_model_equals_a_local_hit(tmp_path, method, reused):
    model = write_random_model(tmp_path / "model", "llama", num_hidden_layers=2)
    draft = write_eagle_head(tmp_path / "draft", model) if method == "eagle" else model
    speculation = {"method": method, "model": str(draft), "num_speculative_tokens": 2}
    with two_servers(tmp_path, model, "--speculative-config", json.dumps(speculation)) as fleet:
        prompt, accepted = new_prompt(), "vllm:spec_decode_num_accepted_tokens_total"
        fleet.first.complete(prompt)
        fleet.first.wait_for_offloads()
        before = fleet.first.metric(accepted)
        warm = fleet.first.complete(prompt)
        assert warm.reused == reused
        assert fleet.second.complete(prompt) == warm
        assert "KV load failure" not in fleet.second.log
        # The target is its own draft here, so a right draft cache has its guesses accepted.
        assert fleet.second.metric(accepted) == fleet.first.metric(accepted) - before
        assert fleet.second.metric(accepted) or method == "eagle"


def test_a_reload_inside_a_multi_connector_equals_a_local_hit(tmp_path):
    def beside_files(transfer, name):
        files = {"shared_storage_path": str(tmp_path / name)}
        example = {"kv_connector": "ExampleConnector", "kv_role": "kv_both"}
        return multi_config(transfer, example | {"kv_connector_extra_config": files})

    with two_servers(tmp_path, MODEL, wrap=beside_files) as fleet:
        assert_shared(fleet)
        assert any((tmp_path / "first").iterdir())
        assert fleet.second.metric('vllm:kvpact_blocks_total.*"reloaded"') == 10


def test_adapters_separate_blocks_on_one_rank(tmp_path):
    adapters = [f"{name}={write_adapter(tmp_path / name, seed)}" for seed, name in enumerate("ab")]
    options = ["--enable-lora", "--lora-dtype", "bfloat16", "--lora-modules", *adapters]
    with two_servers(tmp_path, ADAPTABLE_MODEL, *options, immutable_adapters=True) as fleet:
        prompt = new_prompt()
        cold, warm = offload(fleet.first, prompt, model="a")
        for other in ("b", "model"):
            answer = fleet.second.complete(prompt, model=other)
            assert answer.reused == 0
            assert answer.logprobs != cold.logprobs
        assert fleet.second.complete(prompt, model="a") == warm


def test_a_server_starts_without_its_store_but_not_with_an_unsafe_option(cluster, tmp_path):
    settings = {"store": cluster.address(), "generation": "first", "pool_size": "64MiB"}
    unsafe = transfer_config(settings, kv_load_failure_policy="fail")
    refused = Server(cluster, MODEL, unsafe, tmp_path / "refused.log")
    metrics = cluster.address()
    watched = transfer_config(settings | {"metrics_port": int(metrics.rpartition(":")[2])})
    alone = Server(cluster, MODEL, watched, tmp_path / "alone.log")
    assert refused.process.wait(300) != 0
    assert 'Add "kv_load_failure_policy": "recompute"' in refused.log
    alone.wait_ready()
    offload(alone, new_prompt())
    assert "serving without the store" in alone.log
    scraped = requests.get(f"http://{metrics}/metrics", timeout=10).text
    assert "store_unhealthy" in scraped
    assert f'replica="{socket.gethostname()}:{metrics.rpartition(":")[2]}"' in scraped
    assert alone.metric('vllm:kvpact_blocks_total.*"dropped"') >= 10


@pytest.mark.parametrize("ranks", ["1", "2"])
def test_a_wrong_secret_ends_the_server_with_its_cause(cluster, tmp_path, monkeypatch, ranks):
    monkeypatch.setenv("KVPACT_SECRET", "a" * 64)
    settings = {"store": cluster.node().address, "generation": "first", "pool_size": "64MiB"}
    monkeypatch.setenv("KVPACT_SECRET", "b" * 64)
    server = Server(cluster, MODEL, transfer_config(settings), tmp_path / "log", "-tp", ranks)
    assert server.process.wait(300) != 0
    assert "wrong secret" in server.log


@pytest.mark.parametrize("ranks", ["1", "2"])
def test_a_store_of_another_protocol_version_is_named_and_used_once_it_fits(
    cluster, tmp_path, ranks
):
    (tmp_path / "sitecustomize.py").write_text(
        "from kvpact.protocol import version\nversion.PROTOCOL_VERSION += 1\n"
    )
    newer = cluster.node(env={"PYTHONPATH": str(tmp_path)})
    settings = {"store": newer.address, "generation": "first", "pool_size": "64MiB"}
    server = Server(cluster, MODEL, transfer_config(settings), tmp_path / "log", "-tp", ranks)
    server.wait_ready()
    cause = f"wrong protocol version: it speaks {PROTOCOL_VERSION + 1}, and you {PROTOCOL_VERSION}"
    assert re.search(f"serving without the store.*{cause}", server.log)
    offload(server, new_prompt())
    newer.kill()
    del newer.env["PYTHONPATH"]
    newer.start()
    eventually(lambda: offload(server, new_prompt()) and newer.stats().blocks, 60)


def test_status_names_the_settings_that_keep_two_servers_apart(
    cluster, tmp_path, monkeypatch, capsys
):
    settings = {"store": cluster.node().address, "generation": "first", "pool_size": "64MiB"}
    servers = []
    for zone, seed, tokens in (("east", "1", "1024"), ("west", "2", "512")):
        monkeypatch.setenv("VLLM_IMAGE_TAG", zone)  # harmless
        monkeypatch.setenv("PYTHONHASHSEED", seed)
        options = ["-tp", "2", "--additional-config", json.dumps({"zone": zone})]
        options += ["--max-model-len", tokens]
        servers.append(Server(cluster, MODEL, transfer_config(settings), tmp_path / zone, *options))
    for server, prompts in zip(servers, (1, 2), strict=True):
        server.wait_ready()
        for _ in range(prompts):
            offload(server, new_prompt())
    assert main(["status", "--identities", "--store", cluster.store]) == 0
    output = capsys.readouterr().out
    assert sorted(re.findall(r"setting (\S+):", output)) == [
        "additional_config.zone",
        "environment.PYTHONHASHSEED",
        "model_config.max_model_len",
    ]
    assert "max_model_len: 1024, against 512" in output
    assert "east" not in output  # text may be a secret


def test_running_requests_can_be_reset_while_steps_overlap(cluster, tmp_path):
    """As they do under asynchronous scheduling, which vLLM turns off on a CPU."""
    transfer = transfer_config(
        {"store": cluster.node().address, "generation": "first", "pool_size": "64MiB"}
    )
    server = Server(cluster, MODEL, transfer, tmp_path / "log", "--pipeline-parallel-size=2")
    server.wait_ready()
    server.post("/collective_rpc", method="execute_dummy_batch")
    prompt = new_prompt()
    with ThreadPoolExecutor() as pool:
        answers = [pool.submit(server.extend, prompt, 300) for _ in range(4)]
        for _ in range(5):
            eventually(lambda: server.metric("vllm:num_requests_running"), 60)
            server.post("/reset_prefix_cache?reset_running_requests=true")
        assert {len(answer.result()) for answer in answers} == {len(prompt) + 300}
    assert server.metric("vllm:num_preemptions_total")
