"""Which requests vLLM computes wrongly in a step: from a wrong token, or with another's adapter.

In vLLM's second model runner, the only one of 0.36, the first stage takes in a sampled token as
many steps later as there are stages. Only the asynchronous scheduler waits that long. The other
plans the request again once it has the token itself. That is too soon if the engine has planned
too few steps meanwhile, as in a pause, and the first stage then feeds the model an older token.

On a CPU, 0.31's LoRA kernels take "no adapter" for the last one, if another in the step has one.
"""

from collections import deque
from collections.abc import Mapping

from vllm.config import VllmConfig
from vllm.v1.request import Request


def steps_to_skip(config: VllmConfig) -> int:
    """How many steps a request must sit out after one that samples a token for it."""
    relays_tokens = getattr(config, "use_v2_model_runner", True)
    return config.parallel_config.pipeline_parallel_size - 1 if relays_tokens else 0


def leaks_adapters(config: VllmConfig) -> bool:
    return config.lora_config is not None and config.device_config.device_type == "cpu"


def beside_adapters(step: list[Request]) -> list[Request]:
    """Those of a step's requests that have no adapter, if another has one."""
    plain = [each for each in step if each.lora_request is None]
    return plain if len(plain) < len(step) else []


class Miscomputed:
    def __init__(self, config: VllmConfig, requests: Mapping[str, Request]) -> None:
        self._requests = requests
        self._leaks_adapters = leaks_adapters(config)
        self._sampled: deque[set[str]] = deque(maxlen=steps_to_skip(config))  # requests, by step

    def note_start(self, request_id: str) -> None:
        """A request that starts is sent to every stage with all its tokens."""
        for sampled in self._sampled:
            sampled.discard(request_id)

    def plan_step(self, scheduled_tokens: Mapping[str, int]) -> list[Request]:
        """The requests that this step spoils. Steps that run nothing count too."""
        if not (self._sampled.maxlen or self._leaks_adapters):
            return []
        requests = [self._requests[request_id] for request_id in scheduled_tokens]
        under_way = set[str]().union(*self._sampled)
        self._sampled.append(
            {
                each.request_id
                for each in requests
                if each.num_computed_tokens + scheduled_tokens[each.request_id] >= each.num_tokens
            }
        )
        too_soon = [each for each in requests if each.request_id in under_way]
        return too_soon + (beside_adapters(requests) if self._leaks_adapters else [])
