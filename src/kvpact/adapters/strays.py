"""Finds the fields of a request that are meant for kvpact, and that nothing reads.

The engines accept unknown fields in silence, and a tenant that is ignored shares its prompt with
everyone. So no list of likely slips is kept. Every name that mentions kvpact is a mistake, at any
depth and in any spelling, unless it stands where it is known to be read.
"""

import json
import re
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import Any

from kvpact.adapters.terms import MARK, PREFIX

Path = tuple[str | int, ...]  # to a value, by names and by positions in lists
# Only the end of a longer path is kept, or a body would cost its width times its depth. Nothing is
# read that deep, but for what the last names alone decide.
MAX_PATH_NAMES = 6

_OURS = re.compile(r"k[\W_]*v[\W_]*pact", re.IGNORECASE)
_OURS_IN_TEXT = re.compile(rb"kv[-_ .]?pact")  # simpler, since it may search a large upload
# A proxy passes these on from a prefill's answer.
_OF_AN_ANSWER = {
    ("kv_transfer_params", PREFIX + name) for name in ("blocks", "last_block", "error")
}
_OF_AN_ENGINE = "extra_args", "extra_kwargs", "custom_params"  # which some endpoints pass on
_REPEATED = "(given twice)"  # holds the values that a later one of the same name has replaced


def parse(body: bytes) -> dict[str, Any] | None:
    """None unless it is a JSON object."""
    try:
        fields = json.loads(body, object_pairs_hook=_keeping_repeats)
    except (ValueError, RecursionError):
        return None
    return fields if isinstance(fields, dict) else None


def count_mentions(text: bytes) -> int:
    """For what has no fields that could be walked, such as a form."""
    return len(_OURS_IN_TEXT.findall(text.lower()))


class OwnFields:
    """The fields of one request whose names mention kvpact. They are sorted out once, since each
    prompt of a batch asks about them."""

    def __init__(self, fields: Iterable[Mapping[Any, Any]], field: str, has_batches: bool) -> None:
        """kvpact reads `field`. An endpoint that `has_batches` takes settings for each prompt,
        which become the arguments of other requests."""
        self._unread: Path | None = None
        self._for_engine: dict[str, tuple[Path, object]] = {}  # read if the engine passes them on
        for path, value in chain.from_iterable(map(_walk, fields)):
            *place, name = path
            is_term = bool(place) and str(name).startswith(PREFIX)
            is_of_batch = has_batches and place[::2] == ["sampling_params", field]
            if path[-2:] in _OF_AN_ANSWER or (is_term and (place == [field] or is_of_batch)):
                continue
            is_for_engine = is_term and len(place) > 1 and place[-1] in _OF_AN_ENGINE
            if (
                not is_for_engine
                or self._for_engine.setdefault(str(name), (path, value))[1] != value
            ):
                self._unread = path
                break

    def first_unread(self, arguments: Mapping[str, Any]) -> Path | None:
        """The engine has made `arguments` of the request."""
        for name, (path, value) in self._for_engine.items():
            if name not in arguments or arguments[name] != value:
                return path
        return self._unread


def unread_in_arguments(arguments: Mapping[str, Any]) -> list[Path]:
    """They may have passed the entrance before, and so have its mark."""
    return [
        path
        for path, value in _walk(arguments)
        if not (len(path) == 1 and str(path[0]).startswith(PREFIX))
        and path not in _OF_AN_ANSWER
        and (path, value) != ((MARK,), "")
    ]


def _keeping_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    fields = dict(pairs)
    if len(fields) < len(pairs):
        replaced = [{name: value} for name, value in pairs if fields[name] != value]
        fields[_REPEATED] = [fields.get(_REPEATED), *replaced]
    return fields


def _walk(fields: Mapping[Any, Any]) -> Iterator[tuple[Path, Any]]:
    unopened: list[tuple[Path, Any]] = [((), fields)]
    while unopened:
        path, holder = unopened.pop()
        if isinstance(holder, list) and {dict, list}.isdisjoint(map(type, holder)):
            continue  # such as a million token ids
        if len(path) >= MAX_PATH_NAMES:
            path = ("..", *path[2:])
        for name, value in enumerate(holder) if isinstance(holder, list) else holder.items():
            if isinstance(name, str) and _OURS.search(name):
                yield (*path, name), value
            elif value and isinstance(value, dict | list):
                unopened.append(((*path, name), value))
