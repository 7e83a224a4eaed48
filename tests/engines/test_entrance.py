"""A field that mentions kvpact, and that nothing reads, is a mistake wherever it stands.

The engine here is a route that does what theirs do: it takes its own arguments from the body.
"""

import asyncio
import functools
import json
import sys
import tracemalloc

import pytest
from starlette.applications import Starlette
from starlette.responses import JSONResponse, StreamingResponse
from starlette.routing import Route

from kvpact.adapters.entrance import marked, watch_http
from kvpact.adapters.terms import ServerTerms, terms_of_request

ACME = {"kvpact_tenant": "acme"}
FIELD = "custom_params"


def tenant_of(arguments):
    try:
        return terms_of_request(ServerTerms(), marked(arguments, FIELD)).tenant
    except ValueError:
        return "mistaken"


async def chat(request):
    await request.body()
    return JSONResponse({"tenant": tenant_of(None)})


async def generate(request):
    settings = (await request.json()).get("sampling_params", {})
    if isinstance(settings, list):
        return JSONResponse([{"tenant": tenant_of(each.get(FIELD))} for each in settings])
    return JSONResponse({"tenant": tenant_of(settings.get(FIELD))})


async def stream(request):
    await request.body()
    tenant, lead = tenant_of(None), request.query_params["lead"]
    return StreamingResponse(iter([f'{lead}{{"tenant": "{tenant}"}}\n\n'] * 3))


@functools.cache
def engine():
    routes = [
        Route(f"/{each.__name__}", each, methods=["POST"]) for each in (chat, generate, stream)
    ]
    app = Starlette(routes=routes)
    watch_http(lambda each: each is app)
    return app


def post(path, body, header=b"accept"):
    path, _, query = path.partition("?")
    scope = {"type": "http", "method": "POST", "path": path, "query_string": query.encode()}
    scope |= {"headers": [(header, b"acme")], "asgi": {"spec_version": "2.4"}}
    body, sent = body if isinstance(body, bytes) else json.dumps(body).encode(), []

    async def receive():
        return {"type": "http.request", "body": body}

    async def send(message):
        sent.append(message)

    asyncio.run(engine()(scope, receive, send))
    text = b"".join(each.get("body", b"") for each in sent)
    assert int(dict(sent[0]["headers"]).get(b"content-length", len(text))) == len(text)
    return text.decode()


MISPLACED = [
    ACME,
    {"vllm_xargs": ACME},
    {"extra_body": {FIELD: ACME}},
    {"metadata": ACME},
    {"sampling_params": {FIELD: ACME}},  # which only /generate reads
    {"sampling_params": [{FIELD: ACME}]},
    {"messages": [{"content": [{"text": "hello"} | ACME]}]},
    {"kv_transfer_params": ACME},
    {"kvpact": {"tenant": "acme"}},
    {FIELD: {"kvpact": {"tenant": "acme"}}},
    {FIELD: {"kvpact": ""}},
    {FIELD: {"nested": ACME}},
    {FIELD: ACME, "kvpact_expire_s": 5},
    *({FIELD: {name: "acme"}} for name in ("KVPACT_TENANT", "kvpactTenant", "kv-pact.tenant")),
    *({FIELD: {name: "acme"}} for name in (" kvpact_tenant", "x_kvpact_tenant", "kvpact_Tenant")),
    b'{"\\u006bvpact_tenant": "acme"}',
    b'{"custom_params": {"kvpact_tenant": "acme"}, "custom_params": {}}',
    b'{"custom_params": {"kvpact_tenant": "acme", "kvpact_tenant": "bolt"}}',
    json.dumps(ACME).encode("utf-16"),
    b"prompt=hello&KVPACT_TENANT=acme",
]


@pytest.mark.parametrize("body", MISPLACED, ids=repr)
def test_a_request_with_an_unread_field_uses_no_cache_and_its_answer_says_why(body):
    answer = json.loads(post("/chat", body))
    assert answer["tenant"] == "mistaken"
    assert "kvpact" in answer["kv_transfer_params"]["kvpact_error"]


def test_a_header_or_a_query_is_not_read_either():
    assert "header.x-kvpact-tenant" in post("/chat", {}, header=b"x-kvpact-tenant")
    assert "query.kvpact_tenant" in post("/chat?kvpact%5Ftenant=acme", {})


@pytest.mark.parametrize(
    ("path", "body", "answer"),
    [
        ("/chat", {FIELD: ACME | {"of_a_plugin": [{}]}}, {"tenant": "acme"}),
        ("/chat", {"prompt": json.dumps(ACME), "stop": ["kvpact_tenant"]}, {"tenant": None}),
        ("/chat", {"kv_transfer_params": {"kvpact_blocks": 1}}, {"tenant": None}),
        ("/chat", b'{"n": 1, "n": 2, "custom_params": {"kvpact_tenant": "a"}}', {"tenant": "a"}),
        ("/generate", {"sampling_params": {FIELD: ACME}}, {"tenant": "acme"}),
        (
            "/generate",
            {"sampling_params": [{FIELD: ACME}, {}]},
            [{"tenant": "acme"}, {"tenant": None}],
        ),
    ],
)
def test_what_is_read_or_is_only_text_is_no_mistake(path, body, answer):
    assert json.loads(post(path, body)) == answer


@pytest.mark.parametrize("lead", ["data: ", ""], ids=["events", "lines"])
def test_a_stream_says_why_once(lead):
    first, *others = post(f"/stream?lead={lead}", ACME).split("\n\n")
    assert (
        "kvpact_tenant"
        in json.loads(first.removeprefix(lead))["kv_transfer_params"]["kvpact_error"]
    )
    assert not any("kvpact_error" in each for each in others)


def test_each_answer_of_a_batch_says_why():
    answers = json.loads(post("/generate", {"sampling_params": [{}, {}]} | ACME))
    assert [each["kv_transfer_params"]["kvpact_error"].count("reads") for each in answers] == [1, 1]


@pytest.mark.parametrize(
    "arguments", [{"KVPACT_TENANT": "acme"}, {"kvpact": {"tenant": "acme"}}, {"nested": ACME}]
)
def test_a_program_that_calls_the_engine_itself_is_checked_too(arguments):
    assert tenant_of(arguments) == tenant_of(marked(arguments, FIELD)) == "mistaken"
    assert tenant_of(marked(ACME, FIELD)) == "acme"


@pytest.mark.parametrize("item", [[0, []], ACME], ids=["of no concern", "misplaced"])
def test_a_body_that_is_wide_and_deep_takes_memory_by_its_size_alone(item):
    def peak_bytes(depth):
        body = b'{"x": %b%b%b}' % (b"[" * depth, json.dumps([item] * 5000).encode(), b"]" * depth)
        tracemalloc.start()
        try:
            assert ("mistaken" in post("/chat", body)) == (item == ACME)
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert peak_bytes(400) < 2 * peak_bytes(1)


def test_a_batch_with_terms_for_each_prompt_takes_work_by_its_size_alone():
    def calls(prompts):
        events = []
        sys.setprofile(lambda *_: events.append(None))
        try:
            post("/generate", {"sampling_params": [{FIELD: ACME}] * prompts})
        finally:
            sys.setprofile(None)
        return len(events)

    assert calls(400) < 5 * calls(100)


def test_a_batch_with_a_mistake_for_each_prompt_is_told_of_a_few():
    def answer_bytes(prompts):
        settings = [{FIELD: {"kvpact": f"mistake {number}"}} for number in range(prompts)]
        return len(post("/generate", {"sampling_params": settings}))

    assert answer_bytes(400) < 5 * answer_bytes(100)


def test_terms_that_a_render_server_has_found_wrong_stay_wrong():
    rendered = {"sampling_params": {FIELD: {"kvpact": "nothing reads that"}}}
    answer = json.loads(post("/generate", rendered))
    assert answer["tenant"] == "mistaken"
    assert answer["kv_transfer_params"]["kvpact_error"] == "nothing reads that"
