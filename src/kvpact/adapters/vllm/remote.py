"""A prompt that one server computes and another decodes. docs/prefill-decode.md has the outline.

The store retains the prompt's blocks for `prefill_retain_s`, and each server renews that for as
long as the request waits in it. So the blocks stay until they are read, however long the queues
are, and a request that never reaches its decoder holds no room for long.
"""

import time
from collections import Counter
from collections.abc import Mapping
from typing import Any

import msgspec
from vllm.v1.request import Request, RequestStatus

from kvpact.adapters.vllm.chains import Chain, Chains
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.orders import Order, TransferParams

RENEWALS = 3  # in one `prefill_retain_s`, so that one may fail or come late

_ANSWERED = (RequestStatus.FINISHED_STOPPED, RequestStatus.FINISHED_LENGTH_CAPPED)


class RemotePrefills:
    def __init__(
        self, layout: ChainLayout, chains: Chains, retain_s: float, counts: Counter[str]
    ) -> None:
        self._layout = layout
        self._chains = chains
        self._renewal_gap_s = retain_s / RENEWALS
        self._counts = counts
        self._unread: dict[str, Request] = {}  # on a decoder, until they run
        self._renew_at: dict[str, float] = {}  # by request, the earliest first

    def arrive(self, request: Request, order: Order) -> None:
        if order.receives:
            self._unread[request.request_id] = request
        if order.transfer:
            self._renew_at[request.request_id] = time.monotonic() + self._renewal_gap_s

    def plan(self, scheduled_tokens: Mapping[str, int]) -> None:
        for request_id in self._unread.keys() & scheduled_tokens.keys():
            self._count(self._unread[request_id])
            self.forget(request_id)
        while self._renew_at:
            request_id, now = next(iter(self._renew_at)), time.monotonic()
            if self._renew_at[request_id] > now:
                break
            del self._renew_at[request_id]
            self._renew_at[request_id] = now + self._renewal_gap_s
            if chain := self._chains.get(request_id):
                self._chains.renew(chain)

    def forget(self, request_id: str) -> None:
        self._unread.pop(request_id, None)
        self._renew_at.pop(request_id, None)

    def params_for_decoder(self, chain: Chain | None) -> dict[str, Any]:
        """They name the blocks that are worth waiting for."""
        blocks, last = 0, None
        if chain and self._chains.is_current(chain) and chain.order.terms.expire_s != 0:
            coming = chain.offloaded if chain.given_up else chain.filled
            if blocks := min(max(coming, chain.hits), chain.order.prompt_blocks):
                last = self._chains.name_block(chain, blocks - 1)
        return msgspec.structs.asdict(TransferParams(False, True, blocks, last))

    def _count(self, request: Request) -> None:
        """vLLM always computes a prompt's last token, and so the block that has it."""
        layout = self._layout
        blocks = layout.filled_blocks(request, request.num_prompt_tokens - 1)
        hit = request.num_computed_tokens >= layout.tokens_in(blocks)
        self._counts["prefill_hit" if hit else "prefill_missed"] += 1


def goes_to_decoder(request: Request, order: Order) -> bool:
    return order.sends and request.status in _ANSWERED
