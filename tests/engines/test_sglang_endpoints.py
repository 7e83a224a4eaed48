"""Whatever endpoint of SGLang's server a request comes by, it is stored as its tenant's or not."""

import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from unittest.mock import MagicMock

import pytest
import requests
from cluster import Cluster, eventually
from engines import sglang_rig as rig
from tokenizers import Tokenizer, models, pre_tokenizers
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

from kvpact.cli import main

pytestmark = pytest.mark.timeout(900)

TEXT = "A secret of the tenant's. " * 20
CHAT = {"messages": [{"role": "user", "content": TEXT}], "max_tokens": 2}
ACME = {"kvpact_tenant": "acme"}
OPTIONS = """
    --served-model-name tiny --device cpu --host 127.0.0.1 --attention-backend torch_native
    --sampling-backend pytorch --grammar-backend none --disable-overlap-schedule --page-size 16
    --skip-server-warmup --max-total-tokens 8192 --enable-hierarchical-cache
    --hicache-io-backend direct --hicache-mem-layout layer_first --hicache-storage-backend dynamic
"""
CPU_ONLY = {"SGLANG_HOST_IP": "127.0.0.1", "TORCHDYNAMO_DISABLE": "1", "HF_HUB_OFFLINE": "1"}


def write_model(folder):
    """Its weights are random, and its tokens are bytes."""
    sizes = {"vocab_size": 320, "hidden_size": 256, "intermediate_size": 256}
    config = LlamaConfig(**sizes, num_hidden_layers=2, num_attention_heads=4, eos_token_id=256)
    LlamaForCausalLM(config).bfloat16().save_pretrained(folder)
    letters = sorted(pre_tokenizers.ByteLevel.alphabet())
    core = Tokenizer(models.BPE({letter: number for number, letter in enumerate(letters)}, []))
    core.pre_tokenizer = pre_tokenizers.ByteLevel()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=core, eos_token="<e>")
    tokenizer.chat_template = "{% for each in messages %}{{ each['content'] }}{% endfor %}"
    tokenizer.save_pretrained(folder)


class Server:
    def __init__(self, cluster, folder):
        self.store, address = cluster.node(), cluster.address()
        self._url, log = f"http://127.0.0.1:{address.rpartition(':')[2]}", folder / "log"
        write_model(folder)
        command = ["setpriv", "--pdeathsig", "TERM", sys.executable, "-m", "engines.sglang_server"]
        command += ["--model-path", folder, "--port", address.rpartition(":")[2], *OPTIONS.split()]
        backend = json.dumps(rig.BACKEND | {"store": self.store.address, "require_tenant": True})
        with log.open("w") as output:
            process = subprocess.Popen(
                [*command, "--hicache-storage-backend-extra-config", backend],
                cwd=Path(__file__).parents[1],
                env=os.environ | CPU_ONLY,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        cluster.callback(lambda: (os.killpg(process.pid, signal.SIGKILL), process.wait()))
        eventually(lambda: process.poll() is not None or self._answers(), 600)
        assert process.poll() is None, log.read_text()[-8000:]

    def _answers(self):
        with suppress(requests.ConnectionError):
            return requests.get(f"{self._url}/v1/models", timeout=120).ok

    def post(self, path, **body):
        (reply := requests.post(self._url + path, json=body, timeout=120)).raise_for_status()
        return reply.text

    def stored_pages(self):
        """SGLang flushes its own cache only once its backups are over."""
        eventually(lambda: requests.post(f"{self._url}/flush_cache", timeout=120).ok, 60)
        return self.store.stats().blocks

    def erase(self, tenant):
        assert main(["erase", tenant, "--store", self.store.address, "--yes"]) == 0
        eventually(lambda: not self.store.stats().blocks)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with Cluster() as cluster:
        yield Server(cluster, tmp_path_factory.mktemp("model"))


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/chat/completions", CHAT),
        ("/v1/messages", CHAT),
        ("/v1/responses", {"input": TEXT, "max_output_tokens": 16}),
        ("/generate", {"text": [TEXT], "stream": True, "sampling_params": {"max_new_tokens": 2}}),
    ],
    ids=["chat", "messages", "responses", "generate"],
)
def test_an_erasure_reaches_what_any_endpoint_has_stored(server, path, body):
    assert "kvpact_error" not in server.post(path, model="tiny", custom_params=ACME, **body)
    assert server.stored_pages()
    server.erase("acme")


def test_a_client_cannot_overrule_its_gateway(server):
    own = {"max_new_tokens": 2, "custom_params": {"kvpact_tenant": "bolt"}}
    server.post("/generate", text=TEXT, sampling_params=own, custom_params=ACME)
    assert not server.stored_pages()


def test_what_a_decode_server_has_computed_again_is_not_stored(server):
    retracted = MagicMock(origin_input_ids=range(200), output_ids=[1, 2], rid="retracted")
    retracted.sampling_params = rig.SamplingParams(custom_params=ACME)
    retracted.extra_key = None
    payload = rig.Req.build_rebootstrap_payload(retracted)
    answer = server.post("/generate", **json.loads(json.dumps(payload, default=lambda _: None)))
    assert "decode server" in answer and not server.stored_pages()


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/chat/completions", CHAT),
        ("/v1/messages", CHAT),
        ("/generate", {"text": TEXT, "sampling_params": {"max_new_tokens": 2}}),
    ],
    ids=["chat", "messages", "generate"],
)
def test_a_misplaced_tenant_is_not_ignored(server, path, body, stream):
    for fields in (ACME, {"vllm_xargs": ACME}):
        answer = server.post(path, model="tiny", stream=stream, **body, **fields)
        assert answer.count("kvpact_error") == 1 and "nothing reads" in answer
    assert not server.stored_pages()


@pytest.mark.parametrize("stream", [False, True])
def test_an_answer_tells_what_only_the_scheduler_knows(server, stream):
    answer = server.post("/v1/chat/completions", model="tiny", stream=stream, **CHAT)
    assert answer.count("kvpact_error") == 1 and "requires a kvpact_tenant" in answer
    assert not server.stored_pages()
