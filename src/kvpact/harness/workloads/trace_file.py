"""Reads the public formats of traces with block hashes.

    Mooncake        a request a line: `timestamp` in milliseconds, `hash_ids`
    Qwen-Bailian    the same with `chat_id` and `parent_chat_id`, and `timestamp` in seconds
    WEKA            a session a line or a file: `requests`, each with `t` in seconds and `hash_ids`

Bailian hashes each block's own tokens, so one id turns up after different prefixes. A cache can use
it only after the same one. Every format's blocks are therefore numbered by their whole prefix.

A request or a session may also have a `tenant`. Tenants share no block, whatever their ids.
"""

import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from kvpact.harness.errors import HarnessError
from kvpact.harness.textfile import numbered_lines
from kvpact.harness.workloads.trace import Recorded, Trace
from kvpact.keys.identity import MAX_TENANT_CHARS

UNITS_S = {"s": 1.0, "ms": 1e-3, "us": 1e-6, "ns": 1e-9}
MAX_LINE_CHARS = 1 << 29  # a long session on one line
SUFFIXES = (".json", ".jsonl")
# A shared prompt is a prefix of many requests that at least this many different blocks follow.
PROMPT_FORKS = 8
PROMPT_SHARE = 0.01
EXAMPLE = '{"timestamp": 0, "hash_ids": [1, 2]}'

Time = Annotated[float, msgspec.Meta(ge=0, le=1e20)]
Id = int | str


class _Turn(msgspec.Struct):
    """A session's request, or a subagent with requests of its own."""

    t: Time
    hash_ids: list[Id] | None = None
    requests: "list[_Turn] | None" = None


class _Entry(msgspec.Struct):
    timestamp: Time | None = None
    hash_ids: list[Id] | None = None
    parent_chat_id: Id | None = None
    requests: list[_Turn] | None = None
    hash_id_scope: Literal["local", "global"] = "local"
    tenant: Annotated[str, msgspec.Meta(max_length=MAX_TENANT_CHARS)] | int | None = None


class _Blocks:
    """Numbers each block by the path that leads to it. Roots are negative, one for each scope."""

    def __init__(self) -> None:
        self.numbers: dict[tuple[int, Id], int] = {}
        self.parents: list[int] = []

    def stretches(self, root: int, ids: Sequence[Id]) -> list[tuple[int, int]]:
        stretches, parent = [], root
        for hash_id in ids:
            block = self.numbers.setdefault((parent, hash_id), len(self.parents))
            if block == len(self.parents):
                self.parents.append(parent)
            if parent < 0 or block != parent + 1:
                stretches.append([block, 0])
            stretches[-1][1] += 1
            parent = block
        return [(first, count) for first, count in stretches]

    def prompts(self, last_blocks: list[int]) -> list[int]:
        """For each block, the length of the shared prompt that its chain opens with."""
        requests = [0] * len(self.parents)
        for block in last_blocks:
            requests[block] += 1
        forks, in_prompt = Counter(self.parents), [False] * len(self.parents)
        for block in reversed(range(len(self.parents))):  # a parent's number is the lower
            popular = requests[block] >= PROMPT_SHARE * len(last_blocks)
            in_prompt[block] |= popular and forks[block] >= PROMPT_FORKS
            if (parent := self.parents[block]) >= 0:
                requests[parent] += requests[block]
                in_prompt[parent] |= in_prompt[block]
        lengths: list[int] = []
        for parent, inside in zip(self.parents, in_prompt, strict=True):
            lengths.append((lengths[parent] if parent >= 0 else 0) + inside)
        return lengths


def read_trace(path: Path, unit: str | None = None) -> Trace:
    """`path` is a file or a folder of them. `unit` overrides the format's unit of time."""
    files = sorted(p for p in path.iterdir() if p.suffix in SUFFIXES) if path.is_dir() else [path]
    blocks, hashes, found = _Blocks(), _Blocks(), []
    tenants, roots = {"": 0}, dict[tuple[int, int], int]()
    for nth, (place, entry) in enumerate(itertools.chain.from_iterable(map(_entries, files))):
        own_ids = entry.requests is not None and entry.hash_id_scope == "local"
        tenant = tenants.setdefault("" if entry.tenant is None else str(entry.tenant), len(tenants))
        scope = -2 - nth if own_ids else -1
        root = roots.setdefault((scope, tenant), -1 - len(roots))
        for at_s, ids in _requests(place, entry, unit):
            if ids:
                common = hashes.stretches(scope, ids) if tenant else []
                found.append((at_s, blocks.stretches(root, ids), tenant, common))
    if not found:
        raise HarnessError(f"{path} holds no request with a block in it")
    found.sort(key=lambda request: request[0])
    last_blocks = [sum(stretches[-1]) - 1 for _, stretches, _, _ in found]
    prompts, first_s = blocks.prompts(last_blocks), found[0][0]
    return Trace(
        [
            Recorded(at_s - first_s, stretches, prompts[last], tenant, common)
            for (at_s, stretches, tenant, common), last in zip(found, last_blocks, strict=True)
        ],
        tenants=list(tenants)[1:],
    )


def _entries(path: Path) -> Iterator[tuple[str, _Entry]]:
    """An object a line, or one object or array over the whole file."""
    lines = numbered_lines(path, MAX_LINE_CHARS)
    for nth, (number, text) in enumerate(lines):
        place = f"{path}, line {number}"
        if nth == 0 and (text == "{" or text.startswith("[")):
            place, text = str(path), "\n".join([text, *(rest for _, rest in lines)])
        try:
            decoded = msgspec.json.decode(text, type=_Entry | list[_Entry], strict=False)
        except (msgspec.DecodeError, RecursionError) as error:
            raise HarnessError(f"{place}: {error}; a line is one object, like {EXAMPLE}") from None
        for entry in decoded if isinstance(decoded, list) else [decoded]:
            yield place, entry


def _requests(place: str, entry: _Entry, unit: str | None) -> Iterator[tuple[float, list[Id]]]:
    if entry.requests is not None:
        for at, ids in _turns(place, entry.requests, 0.0):
            yield at * UNITS_S[unit or "s"], ids
    elif entry.hash_ids is None:
        raise HarnessError(f"{place}: no `hash_ids`, and without them no prefix can be compared")
    elif entry.timestamp is None:
        raise HarnessError(f"{place}: no `timestamp`; a replay needs each request's own time")
    else:
        unit = unit or ("ms" if entry.parent_chat_id is None else "s")
        yield entry.timestamp * UNITS_S[unit], entry.hash_ids


def _turns(place: str, turns: list[_Turn], began: float) -> Iterator[tuple[float, list[Id]]]:
    """Some files time a subagent's requests from its own start, and others from the session's."""
    origin = began if any(turn.t < began for turn in turns) else 0.0
    for turn in turns:
        if turn.requests is not None:
            yield from _turns(place, turn.requests, origin + turn.t)
        elif turn.hash_ids is None:
            raise HarnessError(f"{place}: the request at t={turn.t:g} has no `hash_ids`")
        else:
            yield origin + turn.t, turn.hash_ids
