"""What an answer says of its request's terms. That is decided when the answer is made.

The store may gain blocks that outlast a request's expiry at any time, as from a twin in the queue.
So such a request's last output is held back until its own offloads have ended, and the store has
then said what it has. The first is too, since the API server may end the answer at any later one.
Each of these waits has the deadline of a match, and no step waits with it.
"""

import math
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from vllm.v1.engine import EngineCoreOutputs
from vllm.v1.request import Request

from kvpact.adapters.deadlines import ANSWER_S
from kvpact.adapters.terms import OUTLASTED
from kvpact.adapters.vllm.chains import Chain, Chains
from kvpact.adapters.vllm.layout import ChainLayout
from kvpact.adapters.vllm.offloads import OffloadPlanner
from kvpact.adapters.vllm.outputs import Output, detached, outputs_of, replace_outputs
from kvpact.adapters.vllm.pace import Pace

ENDS_UNKNOWN = "the store has not said whether older blocks of this prompt outlast its expire_s"


@dataclass(eq=False, slots=True)
class _Answer:
    request: Request
    mistake: str
    has_expiry: bool
    last_chain: Chain | None = None  # once the request has ended
    has_begun: bool = False  # it has had an output
    is_outlasted: bool | None = False  # None if the store has not said
    held: list[Output] = field(default_factory=list)
    ask_at: float = math.inf  # at the latest, while it waits for its offloads
    due_at: float = math.inf  # of the store's word
    questions: int = 0  # so far. Only the word on the latest ends the wait

    def error(self) -> str:
        ends = {True: OUTLASTED, None: ENDS_UNKNOWN, False: ""}[self.is_outlasted]
        return ". ".join(filter(None, (self.mistake, ends)))


class Answers:
    def __init__(
        self,
        layout: ChainLayout,
        chains: Chains,
        offloads: OffloadPlanner,
        pace: Pace,
        counts: Counter[str],
    ) -> None:
        self._layout = layout
        self._chains = chains
        self._offloads = offloads
        self._pace = pace
        self._counts = counts
        self._by_request: dict[str, _Answer] = {}  # those that may have something to say
        self._finished: list[_Answer] = []  # in this step
        self._waiting: dict[_Answer, None] = {}

    def are_waiting(self) -> bool:
        return bool(self._waiting)

    def arrive(self, request: Request, mistake: str, *, has_expiry: bool) -> None:
        """Outputs go by their id alone, so any that are still held under this one are dropped."""
        self._by_request.pop(request.request_id, None)
        for earlier in [it for it in self._waiting if it.request.request_id == request.request_id]:
            del self._waiting[earlier]
        if mistake or has_expiry:
            self._by_request[request.request_id] = _Answer(request, mistake, has_expiry)

    def finish(self, request_id: str, chain: Chain | None) -> None:
        if answer := self._by_request.get(request_id):
            answer.last_chain = chain
            self._finished.append(answer)

    def tell(self, method: Callable[..., Any], *args: Any, **options: Any) -> Any:
        """Around the scheduler's `update_from_output`."""
        by_client: dict[int, EngineCoreOutputs] = method(*args, **options)
        if not (self._by_request or self._waiting):
            return by_client
        for batch in by_client.values():
            if held := {at: by for at, each in enumerate(batch.outputs) if (by := self._see(each))}:
                outputs = outputs_of(batch)
                for at, answer in held.items():
                    answer.held.append(detached(outputs[at]))
                replace_outputs(batch, [each for at, each in enumerate(outputs) if at not in held])
        for client, outputs in self._take_ready().items():
            batch = by_client.setdefault(client, EngineCoreOutputs())
            replace_outputs(batch, outputs_of(batch) + outputs)
        while self._finished:
            if self._by_request.get((answer := self._finished.pop()).request.request_id) is answer:
                del self._by_request[answer.request.request_id]
        return by_client

    def _see(self, output: Any) -> _Answer | None:
        """Returns the output's answer if that holds it back."""
        if (answer := self._by_request.get(output.request_id)) is None:
            return None
        is_first, answer.has_begun = not answer.has_begun, True
        if (is_first or output.finished) and answer.has_expiry and not answer.is_outlasted:
            self._begin_wait(answer, may_be_last=output.finished or _has_stop_strings(answer))
        if answer in self._waiting:
            return answer
        _add_error(output, answer)
        return None

    def _begin_wait(self, answer: _Answer, *, may_be_last: bool) -> None:
        if self._chain_of(answer) and self._blocks(answer):
            answer.questions += 1
            answer.ask_at = time.monotonic() + may_be_last * self._deadline_s(answer)
            answer.due_at = answer.ask_at + self._deadline_s(answer) + ANSWER_S
            answer.is_outlasted = None
            self._waiting[answer] = None

    def _take_ready(self) -> dict[int, list[Output]]:
        """By client."""
        ready: dict[int, list[Output]] = {}
        for answer in list(self._waiting):
            if answer.ask_at < math.inf:
                self._ask_if_due(answer)
            if answer.is_outlasted or time.monotonic() >= answer.due_at:
                del self._waiting[answer]
                for output in answer.held:
                    _add_error(output.own, answer)
                ready.setdefault(answer.request.client_index, []).extend(answer.held)
                answer.held = []
        return ready

    def _ask_if_due(self, answer: _Answer) -> None:
        chain = self._chain_of(answer)
        assert chain is not None
        is_storing = self._offloads.is_storing_prompt(chain)
        if is_storing and time.monotonic() < answer.ask_at:
            return
        # Blocks that end later are ahead of its own, so what the store says now is not the end.
        is_in_doubt = is_storing and self._offloads.has_lasting_rival(chain)
        hear = partial(self._hear, answer, answer.questions, is_in_doubt)
        deadline_s, unasked_due_at = self._deadline_s(answer), answer.due_at
        # From now, however long the last step took. First, since the word may come at once.
        answer.due_at = time.monotonic() + deadline_s + ANSWER_S
        if self._chains.check_ends(chain, self._blocks(answer), deadline_s, hear):
            answer.ask_at = math.inf
        else:
            answer.due_at = unasked_due_at

    def _hear(self, answer: _Answer, question: int, is_in_doubt: bool, word: bool | None) -> None:
        if word:
            self._counts["outlasted"] += not answer.is_outlasted
            answer.is_outlasted = True
        elif question == answer.questions and not answer.is_outlasted:
            answer.is_outlasted, answer.due_at = None if is_in_doubt else word, 0.0

    def _chain_of(self, answer: _Answer) -> Chain | None:
        return answer.last_chain or self._chains.get(answer.request.request_id)

    def _blocks(self, answer: _Answer) -> int:
        """Of the prompt and the answer so far, whose last token has not been computed."""
        request = answer.request
        return self._layout.filled_blocks(
            request, request.num_tokens - bool(request.num_output_tokens)
        )

    def _deadline_s(self, answer: _Answer) -> float:
        return self._pace.for_match(answer.request.num_tokens)


def _has_stop_strings(answer: _Answer) -> bool:
    return bool((sampling := answer.request.sampling_params) and sampling.stop)


def _add_error(output: Any, answer: _Answer) -> None:
    """To every output, since the API server may end a request by itself, at a stop string."""
    if error := answer.error():
        output.kv_transfer_params = (output.kv_transfer_params or {}) | {"kvpact_error": error}
