"""Reads a trace in Mooncake's format: a JSON object a line, with `timestamp` and `hash_ids`."""

from pathlib import Path
from typing import Annotated

import msgspec

from kvpact.harness.errors import HarnessError
from kvpact.harness.textfile import numbered_lines
from kvpact.harness.workloads.requests import Request, Script
from kvpact.sizes import MAX_KEYS


class _Line(msgspec.Struct):
    timestamp: Annotated[float, msgspec.Meta(ge=0)]  # milliseconds
    hash_ids: Annotated[list[int], msgspec.Meta(max_length=MAX_KEYS)]


def read_trace(path: Path) -> Script:
    """The trace's requests in time order, timed from the first, with ids renumbered from 0."""
    lines = [_parse(text, f"{path}, line {number}") for number, text in numbered_lines(path)]
    lines = sorted((line for line in lines if line.hash_ids), key=lambda line: line.timestamp)
    if not lines:
        raise HarnessError(f"{path} holds no request with a block in it")
    keys: dict[int, int] = {}
    requests = []
    for number, line in enumerate(lines):
        chain = [keys.setdefault(hash_id, len(keys)) for hash_id in line.hash_ids]
        requests.append(Request(number, (line.timestamp - lines[0].timestamp) / 1000, chain=chain))
    return Script(requests)


def _parse(text: str, place: str) -> _Line:
    try:
        line = msgspec.json.decode(text, type=_Line)
    except (msgspec.DecodeError, RecursionError) as error:
        hint = 'each line is one object, such as {"timestamp": 0, "hash_ids": [1, 2]}'
        raise HarnessError(f"{place}: {error}; {hint}") from None
    if len(set(line.hash_ids)) < len(line.hash_ids):
        raise HarnessError(f"{place}: an id occurs twice in `hash_ids`, but each names one block")
    return line


def pace(trace: Script, speed: float, seconds: float | None) -> Script:
    """The trace sped up, then cut off after `seconds` of replay."""
    paced = [request._replace(due_s=request.due_s / speed) for request in trace.listed]
    return Script([request for request in paced if seconds is None or request.due_s < seconds])
