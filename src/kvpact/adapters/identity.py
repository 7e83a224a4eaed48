"""An engine's settings as part of the identity of its blocks.

Every setting counts unless the adapter lists it as harmless. A setting that a new release of the
engine adds can then cost sharing, but never a right answer.
"""

import dataclasses
import enum
import functools
import inspect
import json
import logging
import re
from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from fnmatch import fnmatchcase
from typing import Any

import msgspec

from kvpact.keys.identity import digest
from kvpact.keys.layout_parts import hidden
from kvpact.notes import cache_path

# Counts as a setting. It rises when an earlier release may have stored wrong blocks, since a key is
# written once and nothing else would keep them from being served.
EDITION = 2
# Values that hold no free text: numbers, switches, tensor types, classes and enum members.
_PLAIN = re.compile(r"-?\d[\d.e+-]*|True|False|None|torch\.\w+|<[\w.]+>|<\w+\.\w+: '?\w+'?>")


def list_settings(settings: object, harmless: Collection[str]) -> dict[str, str]:
    """Flatten nested settings into {dotted path: value}, alike in every process.

    `harmless` holds paths to leave out, with all that is under them. `*` matches any text.
    """
    return dict(sorted(_flatten(settings, "", harmless, ())))


def digest_settings(listed: Mapping[str, str]) -> str:
    """What `list_settings` returned, short enough for a namespace's `layout`."""
    return digest("settings", json.dumps(listed, sort_keys=True), size=32).hex()


def shown_settings(listed: Mapping[str, str]) -> dict[str, str]:
    """As the store may see them. Any text may be a secret, so only its digest is shown."""
    return {
        path: value if _PLAIN.fullmatch(value) else hidden(value) for path, value in listed.items()
    }


def join_ranks(ranks: Sequence[Mapping[str, str]]) -> dict[str, str]:
    """Rank 0's settings, and those of the other ranks where they are not the same."""
    joined = dict(ranks[0])
    for rank, own in enumerate(ranks):
        for path in sorted({*own, *ranks[0]}):
            if own.get(path) != ranks[0].get(path):
                joined[f"{path} (on rank {rank})"] = own.get(path, "unset")
    return joined


def save_settings(subject: str, listed: Mapping[str, str], logger: logging.Logger) -> None:
    """Write them to a file, one a line, so that an operator can read the values that are hidden."""
    text = "".join(f"{path} = {value}\n" for path, value in listed.items())
    _save_once(subject, digest_settings(listed)[:16], text, logger)


@functools.cache
def _save_once(subject: str, name: str, text: str, logger: logging.Logger) -> None:
    file = cache_path("settings").with_name("settings") / f"{name}.txt"
    try:
        for folder in (file.parent.parent, file.parent):
            folder.mkdir(0o700, parents=True, exist_ok=True)
        file.touch(0o600)  # a variable may hold a secret
        file.write_text(text)
    except OSError as error:
        logger.warning("kvpact cannot list the %s settings that count: %s", subject, error)
    else:
        logger.info("kvpact: the %s settings that count are listed in %s", subject, file)


def _flatten(
    value: Any, path: str, harmless: Collection[str], parents: tuple[int, ...]
) -> Iterator[tuple[str, str]]:
    if any(fnmatchcase(path, pattern) for pattern in harmless):
        return
    if id(value) in parents:
        yield path, f"<parent {parents.index(id(value))}>"
    elif (parts := _parts(value)) is None:
        yield path, _text(value)
    else:
        if not isinstance(value, Mapping | list | tuple | Set):
            yield f"{path}:type", _text(type(value))
        elif not parts:
            yield path, "<empty>"
        for name, part in parts:
            step = name if isinstance(name, str) and name.isidentifier() else repr(name)
            inner = f"{path}.{step}" if path else step
            yield from _flatten(part, inner, harmless, (*parents, id(value)))


def _parts(value: Any) -> list[tuple[object, Any]] | None:
    """The named parts of a container or a settings object, or None for a single value."""
    if isinstance(value, enum.Enum | str | bytes | int | float) or _is_code(value):
        return None
    if isinstance(value, Mapping):
        return list(value.items())
    if isinstance(value, Set):
        return list(enumerate(sorted(value, key=_text)))
    if isinstance(value, list | tuple):
        return list(enumerate(value))
    if isinstance(value, msgspec.Struct):
        return list(msgspec.structs.asdict(value).items())
    if hasattr(value, "tolist"):  # an array, whose repr leaves out the middle
        return [("dtype", str(getattr(value, "dtype", ""))), ("values", value.tolist())]
    # Engines set attributes that are no declared fields, so take both.
    parts: dict[object, Any] = dict(getattr(value, "__dict__", {}))
    if dataclasses.is_dataclass(value):
        parts |= {
            field.name: getattr(value, field.name, None) for field in dataclasses.fields(value)
        }
    return list(parts.items()) or None


def _is_code(value: object) -> bool:
    return inspect.isclass(value) or inspect.isroutine(value) or inspect.ismodule(value)


def _text(value: Any) -> str:
    if _is_code(value):
        name = getattr(value, "__qualname__", value.__name__)
        return f"<{getattr(value, '__module__', 'module')}.{name}>"
    return repr(value)
