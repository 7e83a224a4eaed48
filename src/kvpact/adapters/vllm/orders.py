"""What a request asks of the connector: its terms, and its part in a prefill on another server."""

import logging
import os
import time
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
from vllm.v1.request import Request

from kvpact.adapters.terms import (
    MARK,
    EngineTerms,
    RareWarning,
    own_terms,
    salt_for,
    terms_of_request,
)
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.settings import Settings

logger = logging.getLogger("vllm.kvpact")


class TransferParams(msgspec.Struct, frozen=True):
    """What the connector reads and writes of `kv_transfer_params`. Proxies add other fields."""

    do_remote_decode: bool | None = False  # another server is to decode this prompt
    do_remote_prefill: bool | None = False  # another server has computed it, or is at it
    # From that server's answer, if the proxy has waited for it.
    kvpact_blocks: Annotated[int, msgspec.Meta(ge=0)] | None = None  # that it is storing
    kvpact_last_block: str | None = None  # see `Chains.name_block`


@dataclass(frozen=True, slots=True)
class Order:
    terms: EngineTerms
    named: frozenset[str] = frozenset()  # those of the terms that the request itself gives
    transfer: TransferParams | None = None  # None unless two servers share the request
    prompt_blocks: int = 0  # that pass between them
    wait_until: float = 0.0  # for those
    transfer_terms: EngineTerms | None = None  # which retain those too
    mistake: str = ""  # why the request may not use the store

    @property
    def match_terms(self) -> EngineTerms:
        return self.transfer_terms or self.terms

    @property
    def copies_hits(self) -> bool:
        """Whether stored blocks are offloaded again, which alone gives them a second copy."""
        return "copies" in self.named and self.terms.copies > 1

    @property
    def sends(self) -> bool:
        return bool(self.transfer and self.transfer.do_remote_decode)

    @property
    def receives(self) -> bool:
        return bool(self.transfer and self.transfer.do_remote_prefill)


class Orders:
    def __init__(self, settings: Settings, layout: ChainLayout, *, alone: bool) -> None:
        """Unless the connector is `alone`, `kv_transfer_params` are another connector's."""
        self._settings = settings
        self._layout = layout
        self._alone = alone
        self._usual = Order(EngineTerms(**settings.as_arguments()))
        self._unusual: dict[str, Order] = {}  # by request
        self._arrived_at: dict[str, float] = {}
        self._warn = RareWarning(logger, "kvpact: request %.100r is served without the store: %s")

    def of(self, request: Request) -> Order:
        return self._unusual.get(request.request_id, self._usual)

    def arrived_at(self, request: Request) -> float:
        return self._arrived_at[request.request_id]

    def forget(self, request_id: str) -> None:
        self._unusual.pop(request_id, None)
        self._arrived_at.pop(request_id, None)

    def arrive(self, request: Request, unhashed: list[str]) -> Order:
        """vLLM has yet to look the request up in its own cache, so its hashes may still change."""
        self._arrived_at[request.request_id] = time.monotonic()
        try:
            order = self._read(request)
            salt = salt_for(order.terms.tenant, request.cache_salt, *unhashed)
        except ValueError as mistake:
            self._warn(request.request_id, mistake)
            order = Order(self._usual.terms, mistake=str(mistake))
            salt = os.urandom(16).hex()
        if order is not self._usual:
            self._unusual[request.request_id] = order
        if salt != request.cache_salt:
            request.cache_salt = salt
            request.block_hashes.clear()
            request.update_block_hashes()
        return order

    def _read(self, request: Request) -> Order:
        sampling = request.sampling_params
        arguments = sampling.extra_args if sampling else request.pooling_params.extra_kwargs
        is_usual = arguments == {MARK: ""} and not self._settings.needs_a_requests_tenant
        if is_usual or request.abort_immediately:  # the latter is no client's
            return self._usual
        terms = terms_of_request(self._settings, arguments or {})
        named = frozenset(own_terms(arguments))
        if (transfer := self._read_transfer(request.kv_transfer_params)) is None:
            return Order(terms, named)
        retain_s = max(terms.retain_s or 0, self._settings.prefill_retain_s)
        retaining = msgspec.structs.replace(terms, retain_s=retain_s)
        return Order(
            retaining if transfer.do_remote_decode else terms,
            named,
            transfer,
            self._layout.filled_blocks(request, request.num_prompt_tokens),
            time.monotonic() + self._settings.prefill_wait_s,
            retaining,
        )

    def _read_transfer(self, params: Any) -> TransferParams | None:
        if not (isinstance(params, dict) and self._alone):
            return None
        try:
            transfer = msgspec.convert(params, TransferParams)
        except msgspec.ValidationError as cause:
            raise ValueError(f"kv_transfer_params: {cause}") from None
        return transfer if transfer.do_remote_decode or transfer.do_remote_prefill else None
