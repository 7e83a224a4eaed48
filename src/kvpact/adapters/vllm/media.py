"""Lets no name that a client gives its media stand for other media, or for another tenant's.

vLLM's caches, and so its block hashes, go by a client's `uuid` or `mm_hashes` alone. The store
would carry one that was used twice to every server, for as long as the blocks last. So a name never
stands for content that is at hand: it is replaced by a digest of that content and its owner.

A name that comes alone stands for the last content that its owner sent with it. Where that cannot
be known, the request is refused.
"""

import contextvars
import hashlib
import os
import re
import threading
from collections.abc import Awaitable, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from typing import Any, NamedTuple

from vllm.config import VllmConfig
from vllm.entrypoints.scale_out.token_in_token_out.serving import ServingTokens
from vllm.multimodal.hasher import MultiModalHasher
from vllm.renderers import online_renderer
from vllm.renderers.base import BaseRenderer
from vllm.utils.cache import LRUCache
from vllm.v1.engine.input_processor import InputProcessor

from kvpact.adapters.entrance import current_visit
from kvpact.adapters.vllm.owners import owner_of
from kvpact.adapters.wrapping import wrap
from kvpact.keys.identity import digest

Uuids = Mapping[str, Sequence[str | None] | None]  # by modality

MAX_UUIDS = 1 << 18  # more than vLLM's cache holds, at 16 KiB an item in its default 4 GiB
_MEDIUM = re.compile("image|audio|video")  # in the type of a part of a message, or a field of it
_DIGEST = re.compile(r"(kvpact-)?[0-9a-f]{32,128}")
_NO_TENANT = "null"  # as an owner
_SEND_AGAIN = "kvpact cannot tell which media {!r:.100} stands for here. Send it with its data"


class _Claim(NamedTuple):
    """A `uuid` of a program that calls the engine itself, which names the tenant only later."""

    uuid: str
    name: str
    has_data: bool


class _ClaimedHash(str):
    """The hash is all of a rendered item that every way to the engine keeps."""

    claim: _Claim


# Of a request for /inference/v1/generate, which may name its tenant there.
_arguments: ContextVar[Mapping[str, Any] | None] = ContextVar("kvpact_arguments", default=None)
_claims: ContextVar[dict[tuple[str, int], _Claim]] = ContextVar("kvpact_claims")  # by item


def watch_media() -> None:
    names = _Names()
    wrap(BaseRenderer, "_process_multimodal", _keep_claims)
    wrap(BaseRenderer, "_process_mm_uuids", names.name_uuids)
    wrap(InputProcessor, "process_inputs", names.settle_claims)
    wrap(ServingTokens, "serve_tokens", names.name_features)
    wrap(online_renderer, "_reused_prompt_token_ids", _render_again)
    wrap(ThreadPoolExecutor, "submit", _carry_visit)


def digest_of_item(data: str) -> str:
    """Of the text in which a render server passes on an item's tensors."""
    return hashlib.sha256(data.encode(errors="surrogatepass")).hexdigest()


class _Names:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._latest = LRUCache(MAX_UUIDS)  # our name, by the client's with its owner

    def name_uuids(
        self, method: Callable[..., Uuids], renderer: Any, data: Any, items: Any, *args: Any
    ) -> Uuids:
        config, given = renderer.config, method(renderer, data, items, *args)
        owner = owner_of(config, _arguments.get()) if current_visit.get() else ""
        names = dict(given)
        for modality, media in items.items():
            uuids = list(given.get(modality) or [None] * len(media))
            if owner is not None and all(uuid is None for uuid in uuids):
                continue  # vLLM hashes their content
            each = zip(uuids, media, media.get_all_items_for_hash(), strict=True)
            for index, (uuid, item, content) in enumerate(each):
                if uuid is not None or owner is None:
                    content = None if item is None else content
                    uuids[index] = name = self._name_uuid(config, owner, modality, uuid, content)
                    if owner == "" and uuid is not None:
                        claim = _Claim(_name(modality, uuid), name, item is not None)
                        _claims.get({})[modality, index] = claim
            names[modality] = uuids
        return names

    def _name_uuid(
        self,
        config: VllmConfig,
        owner: str | None,
        modality: str,
        uuid: str | None,
        content: object,
    ) -> str:
        name = _name(_private_name() if owner is None else owner, modality, uuid)
        if config.ec_transfer_config is not None:  # only the encoder may have the content
            return name
        if content is None:
            return self._recall(config, name, uuid)
        return self._note(name, MultiModalHasher.hash_kwargs("sha256", uuid=name, content=content))

    def settle_claims(
        self, method: Callable[..., Any], processor: Any, *args: Any, **kw: Any
    ) -> Any:
        request, config = method(processor, *args, **kw), processor.vllm_config
        for feature in request.mm_features or ():
            if isinstance(claimed := feature.mm_hash, _ClaimedHash):
                feature.mm_hash, feature.identifier = str(claimed), str(feature.identifier)
                sampling = request.sampling_params
                arguments = sampling.extra_args if sampling else request.pooling_params.extra_kwargs
                self._settle(config, owner_of(config, arguments), claimed.claim)
        return request

    def _settle(self, config: VllmConfig, owner: str | None, claim: _Claim) -> None:
        owner = owner or _private_name()
        if config.ec_transfer_config is not None:  # the name has no content, so it gets one owner
            with self._lock:
                is_own = self._latest.setdefault(_name("owner of", claim.uuid), owner) == owner
        elif is_own := claim.has_data:
            self._note(_name("sent by", owner, claim.uuid), claim.name)
        else:
            with self._lock:
                is_own = self._latest.get(_name("sent by", owner, claim.uuid)) == claim.name
        if not is_own:
            raise ValueError("kvpact: a media uuid of this request was last used by another tenant")

    async def name_features(
        self,
        method: Callable[..., Awaitable[Any]],
        handler: Any,
        request: Any,
        *args: Any,
        **kw: Any,
    ) -> Any:
        config, arguments = handler.engine_client.vllm_config, request.sampling_params.extra_args
        if features := request.features:
            owner = owner_of(config, arguments)
            try:
                if config.ec_transfer_config is not None and request.ec_transfer_params:
                    _check_encoders_names(owner, features)
                else:
                    features.mm_hashes = {
                        modality: [
                            self._name_feature(config, owner, features, modality, index)
                            for index in range(len(hashes))
                        ]
                        for modality, hashes in features.mm_hashes.items()
                    }
            except ValueError as refusal:
                return handler.create_error_response(str(refusal))
        token = _arguments.set(arguments)
        try:
            return await method(handler, request, *args, **kw)
        finally:
            _arguments.reset(token)

    def _name_feature(
        self, config: VllmConfig, owner: str | None, features: Any, modality: str, index: int
    ) -> str:
        def field(name: str) -> Any:
            by_modality = getattr(features, name, None)  # vLLM 0.31 has no references
            return by_modality[modality][index] if by_modality else None

        owner, given = owner or _private_name(), field("mm_hashes")
        data, reference, metadata = field("kwargs_data"), field("kwargs_refs"), field("mm_metadata")
        shape = metadata, field("mm_placeholders").model_dump_json(exclude={"offset"})
        if content := digest_of_item(data) if data else reference and reference.digest:
            name = _name(owner, modality, content, *shape)
            return self._note(_name("hash", owner, modality, given), name)
        if metadata:  # for a decoder. If `rendering.py` made the hash, it is that of the content
            return _name(owner, modality, given, *shape)
        return self._recall(config, _name("hash", owner, modality, given), given)

    def _note(self, given: str, name: str) -> str:
        with self._lock:
            self._latest[given] = name
        return name

    def _recall(self, config: VllmConfig, given: str, shown: str | None) -> str:
        """With several API processes, another may have been sent later content."""
        with self._lock:
            name: str | None = self._latest.get(given)
        if name is None or config.parallel_config._api_process_count > 1:
            raise ValueError(_SEND_AGAIN.format(shown))
        return name


def _name(*parts: str | None) -> str:
    return f"kvpact-{digest(*parts).hex()}"


def _private_name() -> str:
    return f"kvpact-{os.urandom(16).hex()}"


def _check_encoders_names(owner: str | None, features: Any) -> None:
    """Embeddings are fetched by them, so they must stay, and cannot be given an owner."""
    names = (name for hashes in features.mm_hashes.values() for name in hashes)
    if owner != _NO_TENANT and not all(map(_DIGEST.fullmatch, names)):
        raise ValueError(
            "kvpact: with ec_transfer_params, mm_hashes must be digests of the media, or tenants "
            "could read each other's. Install kvpact on the render server, or give no uuid"
        )


def _keep_claims(method: Callable[..., Any], *args: Any, **options: Any) -> Any:
    token = _claims.set(claims := dict[tuple[str, int], _Claim]())
    try:
        rendered = method(*args, **options)
    finally:
        _claims.reset(token)
    for (modality, index), claim in claims.items():
        hashes = rendered["mm_hashes"][modality]
        hashes[index] = _ClaimedHash(hashes[index])
        hashes[index].claim = claim
    return rendered


def _render_again(method: Callable[..., Any], request: Any, *args: Any, **options: Any) -> Any:
    """Given a prefill's token ids, vLLM 0.31 drops the request's media. But its blocks are found by
    those, and on a miss they are computed from them."""
    token_ids = method(request, *args, **options)
    given = visit.fields if token_ids and (visit := current_visit.get()) else {}
    return None if _has_media([given.get("messages"), given.get("input")]) else token_ids


def _has_media(fields: object) -> bool:
    unopened = [fields]
    while unopened:
        if isinstance(value := unopened.pop(), list):
            unopened += value
        elif isinstance(value, dict):
            names = (name for name in (*value, value.get("type")) if isinstance(name, str))
            if any(map(_MEDIUM.search, names)):
                return True
            unopened += value.values()
    return False


def _carry_visit(method: Callable[..., Any], pool: Any, /, *call: Any, **options: Any) -> Any:
    """vLLM processes media in threads, which have no context of their own."""
    if current_visit.get():
        call = contextvars.copy_context().run, *call
    return method(pool, *call, **options)
