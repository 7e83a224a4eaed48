"""Takes a request's output out of its step's batch, and puts it into a later one.

Releases after 0.31 keep a batch's log-probabilities in one table, by the outputs' positions.
"""

from copy import deepcopy
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
from vllm.v1.engine import EngineCoreOutputs
from vllm.v1.outputs import LogprobsLists

_ARRAYS = "new_logprobs", "new_sampling_mask", "routed_experts"  # an output's, in some release


class Output(NamedTuple):
    own: Any  # vLLM's
    logprobs: LogprobsLists | None  # its rows of that table


def outputs_of(batch: EngineCoreOutputs) -> list[Output]:
    table = getattr(batch, "packed_logprobs", None)
    return [Output(own, table and table.slice_request(at)) for at, own in enumerate(batch.outputs)]


def detached(output: Output) -> Output:
    """In vLLM 0.31, a large array lies in the memory through which workers send later messages."""
    for name in _ARRAYS:
        if (arrays := getattr(output.own, name, None)) is not None:
            setattr(output.own, name, deepcopy(arrays))
    return output


def replace_outputs(batch: EngineCoreOutputs, outputs: list[Output]) -> None:
    batch.outputs = [output.own for output in outputs]
    if parts := [output.logprobs for output in outputs if output.logprobs]:
        rows = (len(output.logprobs.logprobs) if output.logprobs else 0 for output in outputs)
        batch.packed_logprobs = LogprobsLists(
            _stack([part.logprob_token_ids for part in parts]),
            _stack([part.logprobs for part in parts]),
            np.concatenate([part.sampled_token_ranks for part in parts]),
            list(accumulate(rows, initial=0))[:-1],
        )
    elif hasattr(batch, "packed_logprobs"):
        batch.packed_logprobs = None


def _stack(tables: list[Any]) -> Any:
    """A step's table is as wide as its widest request asks, and each request reads its own part."""
    width = max(table.shape[1] for table in tables)
    return np.concatenate(
        [t if t.shape[1] == width else np.pad(t, ((0, 0), (0, width - t.shape[1]))) for t in tables]
    )
