"""Finds the fields of a request that are meant for kvpact, and that nothing reads.

The engines accept unknown fields in silence, and a tenant that is ignored shares its prompt with
everyone. So no list of likely slips is kept. Every name that mentions kvpact is a mistake, at any
depth and in any spelling, unless it stands where it is known to be read.
"""

import json
import re
from collections.abc import Iterator, Mapping
from typing import Any

from kvpact.adapters.terms import MARK, PREFIX

Path = tuple[str | int, ...]  # to a value, by names and by positions in lists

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


def own_fields(fields: Mapping[Any, Any]) -> dict[Path, Any]:
    """Those whose names mention kvpact."""
    return dict(_walk(fields))


def unread_in_body(
    own: Mapping[Path, Any], field: str, arguments: Mapping[str, Any], *, has_batches: bool
) -> dict[Path, Any]:
    """kvpact reads `field`, and the engine has made `arguments` of the rest. An endpoint that
    `has_batches` takes settings for each prompt, which become the arguments of other requests."""

    def is_read(path: Path, value: object) -> bool:
        *place, name = path
        if path[-2:] in _OF_AN_ANSWER:
            return True
        if not (place and str(name).startswith(PREFIX)):
            return False
        if place == [field]:
            return True
        if has_batches and place[::2] == ["sampling_params", field]:
            return True
        is_passed_on = name in arguments and arguments[str(name)] == value
        return is_passed_on and len(place) > 1 and place[-1] in _OF_AN_ENGINE

    return {path: value for path, value in own.items() if not is_read(path, value)}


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
        for name, value in enumerate(holder) if isinstance(holder, list) else holder.items():
            if isinstance(name, str) and _OURS.search(name):
                yield (*path, name), value
            elif isinstance(value, dict | list):
                unopened.append(((*path, name), value))
