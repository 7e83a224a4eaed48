"""A name that a client gives its media stands for no other media, and for no other tenant's.

vLLM's real renderer, input processor and handlers work on a tiny BLIP-2 that has no weights.
"""

import asyncio
import contextvars
import functools
import uuid
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest import mock

import pytest
import transformers
from engines.vllm_rig import OLD_VLLM, engine_config, multi_config, transfer_config
from PIL import Image
from tokenizers import Tokenizer, models
from vllm import SamplingParams
from vllm.entrypoints.openai.completion.protocol import CompletionRequest
from vllm.entrypoints.scale_out.render.serving import ServingRender
from vllm.entrypoints.scale_out.token_in_token_out.protocol import GenerateRequest
from vllm.entrypoints.scale_out.token_in_token_out.serving import ServingTokens
from vllm.renderers import renderer_from_config
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.serial_utils import MsgpackEncoder

from kvpact.adapters.entrance import Visit, current_visit, marked
from kvpact.adapters.terms import MARK, ServerTerms, terms_of_request
from kvpact.adapters.vllm.identity import namespace_of
from kvpact.adapters.vllm.settings import read_settings

ACME, BOLT = {"kvpact_tenant": "acme"}, {"kvpact_tenant": "bolt"}
SETTINGS = {"store": "127.0.0.1:7400", "generation": "first"}
refused = functools.partial(pytest.raises, ValueError, match="kvpact")


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder, words = tmp_path_factory.mktemp("blip"), {"<e>": 0, "a": 1, "<image>": 2}
    core = Tokenizer(models.WordLevel(words, "a"))
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=core, eos_token="<e>")
    tokenizer.add_special_tokens({"additional_special_tokens": ["<image>"]})
    sizes = {"hidden_size": 128, "num_hidden_layers": 1, "num_attention_heads": 4}
    text = {"model_type": "llama", "architectures": ["LlamaForCausalLM"], "vocab_size": 3}
    config = transformers.Blip2Config(
        vision_config={"image_size": 16, "patch_size": 16, **sizes},
        qformer_config=sizes,
        text_config=text | sizes,
        image_token_index=2,
        num_query_tokens=4,
        architectures=["Blip2ForConditionalGeneration"],
    )
    config.save_pretrained(folder)
    images = transformers.BlipImageProcessor(size={"height": 16, "width": 16})
    transformers.Blip2Processor(images, tokenizer, num_query_tokens=4).save_pretrained(folder)
    return str(folder)


@pytest.fixture
def server(model):
    return functools.partial(Server, model)


@pytest.fixture
def name():
    """The names' table lasts as long as the process."""
    return f"photo {uuid.uuid4()}"


def visiting(fields, call):
    """Without fields, the caller is a program that has the engine itself."""

    def visit():
        current_visit.set(None if fields is None else Visit(fields))
        return call()

    return contextvars.copy_context().run(visit)


class Server:
    def __init__(self, model, processes=1, wrap=dict, **settings):
        transfer = wrap(transfer_config(SETTINGS | settings))
        self.config = engine_config(transfer, model=model, skip_tokenizer_init=False)
        self.config.parallel_config._api_process_count = processes
        self.renderer = renderer_from_config(self.config)
        self.processor = InputProcessor(self.config, self.renderer)

    def render(self, colour, name, **options):
        """In a thread, as vLLM does. With no colour, the request has no data."""
        image = colour and Image.new("RGB", (4, 4), colour)
        prompt = {"prompt_token_ids": [1], "multi_modal_data": {"image": [image]}}
        prompt |= {"multi_modal_uuids": {"image": [name]}} | options
        with ThreadPoolExecutor() as pool:
            return pool.submit(self.renderer.render_cmpl, [prompt]).result()[0]

    def ask(self, terms, colour, name, **fields):
        """What vLLM's caches and block hashes know the image by."""
        fields = {"vllm_xargs": terms} | fields
        return visiting(fields, lambda: self.call(terms, colour, name))

    def call(self, terms, colour, name, **options):
        sampling = SamplingParams(max_tokens=1, extra_args=terms)
        prompt = self.render(colour, name, **options)
        request = self.processor.process_inputs("r", prompt, sampling, ("generate",))
        MsgpackEncoder().encode(request)
        return request.mm_features[0].identifier

    def generate(self, terms, given, data, metadata=None, **fields):
        """The same for /inference/v1/generate, or its refusal."""
        features = {"mm_hashes": {"image": [given]}, "kwargs_data": {"image": [data]}}
        features |= {"mm_placeholders": {"image": [{"offset": 0, "length": 4}]}}
        body = {"token_ids": [2] * 4, "sampling_params": {"extra_args": terms}} | fields
        request = GenerateRequest(**body, features=features)
        request.features.mm_metadata = metadata and {"image": [metadata]}
        handler = mock.Mock(create_error_response=lambda _: "refused")
        handler.engine_client.vllm_config = self.config
        handler._check_model = handler._serve_tokens = mock.AsyncMock(return_value="served")
        answer = visiting(body, lambda: asyncio.run(ServingTokens.serve_tokens(handler, request)))
        return request.features.mm_hashes["image"][0] if answer == "served" else answer


def test_a_uuid_names_the_same_only_for_the_same_tenant(server, name):
    ask = functools.partial(server().ask, colour="red", name=name)
    names = [name, *map(ask, (None, ACME, BOLT, {"kvpact_tennant": "acme"}))]
    names += [ask(None, **ACME), ask(None, **BOLT)]  # which are misplaced
    assert len(set(names)) == len(names)
    assert ask(ACME | {"kvpact_retain_s": 5}) == ask(ACME)


def test_a_uuid_that_is_used_again_does_not_name_the_earlier_media(server, name):
    ask = functools.partial(server().ask, name=name)
    red, blue = ask(ACME, "red"), ask(ACME, "blue")
    assert red != blue == ask(ACME, None)
    with refused():
        ask(BOLT, None)
    assert ask(ACME, "red") == red


def test_media_without_a_uuid_keep_vllms_own_hash(server):
    assert server().ask(ACME, "red", None) == server().ask(BOLT, "red", None)


def test_with_several_api_processes_a_name_alone_is_refused(server, name):
    several = server(processes=2)
    assert several.ask(ACME, "red", name) == server().ask(ACME, "red", name)
    with refused():
        several.ask(ACME, None, name)
    assert several.generate(ACME, name, "red") != "refused" == several.generate(ACME, name, None)


@pytest.mark.parametrize(
    ("settings", "terms"),
    [
        ({"require_tenant": True}, None),
        ({"require_tenant": True, "wrap": multi_config}, None),
        ({"tenant": "acme"}, BOLT),
        ({}, {"kvpact_tenant": ""}),
        ({}, {"kvpact_expire_s": -1}),
    ],
    ids=["no tenant", "beside others", "another tenant", "a wrong tenant", "a wrong time"],
)
def test_a_request_that_shares_nothing_shares_no_media(server, name, settings, terms):
    strict = server(**settings)
    for given in (name, None):
        assert strict.ask(terms, "red", given) != strict.ask(terms, "red", given)
    with refused():
        strict.ask(terms, None, name)
    assert strict.generate(terms, name, "red") != strict.generate(terms, name, "red")
    assert strict.generate(terms, name, None) == "refused"


def test_a_hash_that_comes_with_its_data_does_not_stand_for_it(server, name):
    generate = server().generate
    red, blue = generate(ACME, name, "red"), generate(ACME, name, "blue")
    assert len({name, red, blue, generate(BOLT, name, "red"), generate(None, name, "red")}) == 5
    assert generate(ACME | {"kvpact_retain_s": 5}, name, None) == blue
    assert generate(ACME, "another name", "red") == red
    assert generate(ACME, name, "red", metadata="another shape") != red
    assert generate({"kvpact_tenant": "new"}, name, None) == "refused"


@pytest.mark.parametrize("options", [{}, {"mm_processor_kwargs": {"do_rescale": True}}], ids=str)
def test_a_program_that_calls_the_engine_gets_no_other_tenants_media(server, name, options):
    call = functools.partial(server().call, name=name, **options)
    assert call(ACME, "red") == call(ACME, None)
    for terms in (BOLT, None):
        with refused():
            call(terms, None)
    assert call(BOLT, "blue") == call(BOLT, None)
    with refused():
        call(ACME, None)


def test_beside_an_encoder_a_programs_uuid_has_one_tenant(server, name):
    beside = server()
    beside.config.ec_transfer_config = mock.MagicMock()
    assert beside.call(ACME, "red", name) == beside.call(ACME, "red", name)
    with refused():
        beside.call(BOLT, "blue", name)


def test_an_encoders_hashes_stay_and_so_a_tenants_must_be_digests(server):
    beside, digest = server(), "0123456789abcdef" * 4
    beside.config.ec_transfer_config = mock.MagicMock()
    generate = functools.partial(beside.generate, data=None, ec_transfer_params={"from": "encoder"})
    assert (generate(ACME, digest), generate(ACME, "1")) == (digest, "refused")
    assert generate(None, "1") == "1"


def test_the_decoder_of_videos_is_part_of_the_identity(server, monkeypatch):
    config = server().config
    usual = namespace_of(config, read_settings(config), None)
    monkeypatch.setenv("VLLM_VIDEO_LOADER_BACKEND", "opencv_dynamic")
    assert namespace_of(config, read_settings(config), None) != usual


def rendered(server, body, colour=None, name=None):
    """The answer of a render endpoint, as the next server reads it."""

    def render():
        prompt = (
            server.render(colour, name) if colour else {"type": "token", "prompt_token_ids": [1]}
        )
        online = mock.MagicMock(model_config=server.config.model_config, renderer=server.renderer)
        online.render_completion = mock.AsyncMock(return_value=[prompt])
        with mock.patch("vllm.entrypoints.scale_out.render.serving.AnthropicServingMessages"):
            handler = ServingRender(SimpleNamespace(), online)
        handler._check_model = mock.AsyncMock(return_value=None)
        request = CompletionRequest(prompt="a", **body)
        return asyncio.run(handler.render_completion_request(request))[0].model_dump(mode="json")

    return visiting(body, render)


def test_a_render_endpoint_passes_on_the_terms_or_what_is_wrong_with_them(server):
    renderer = server()

    def arguments_after(body):
        answer = rendered(renderer, body)
        return visiting(
            answer, lambda: marked(answer["sampling_params"].get("extra_args"), "vllm_xargs")
        )

    assert terms_of_request(ServerTerms(), arguments_after({"vllm_xargs": ACME})).tenant == "acme"
    assert arguments_after({}) == {MARK: ""}
    assert "nothing reads 'kvpact_tenant'" in arguments_after(ACME)[MARK]


@pytest.mark.skipif(OLD_VLLM, reason="it needs the data on a decoder too")
def test_a_decoder_that_gets_no_data_names_rendered_media_as_their_prefill_did(server, name):
    both, names = server(), []
    for colour in ("red", "blue"):
        features = rendered(both, {}, colour, name)["features"]
        (given,), (data,) = features["mm_hashes"]["image"], features["kwargs_data"]["image"]
        names.append(both.generate(ACME, given, None, "a shape"))
        assert both.generate(ACME, given, data, "a shape") == names[-1]
    assert len(set(names)) == 2
