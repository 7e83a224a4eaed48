"""A digest of the code that a loaded model runs.

An engine's version does not name it: it may come from a model's folder, a plugin or transformers.
Nor does any release's, since its files can be edited in place.
"""

import ast
import base64
import functools
import hashlib
import json
import os
import pkgutil
import re
import sys
import sysconfig
import warnings
from collections.abc import Iterator
from contextlib import suppress
from importlib import metadata
from importlib.machinery import ModuleSpec, PathFinder
from importlib.util import find_spec, resolve_name
from pathlib import Path, PurePath
from typing import NamedTuple

import torch

from kvpact.keys.identity import digest

_REMOTE = "transformers_modules."  # where transformers imports a model's own code
_LEFT_OUT = sys.stdlib_module_names | {"torch"}
# What these import is not followed, or servers would have to agree on all of an engine's libraries.
_ENGINES = {"vllm", "sglang", "transformers"}
_NOT_FOLLOWED = _ENGINES | {"kvpact"}
_CODE = {".py", ".so", ".cu", ".cuh", ".cpp"}
_ANY = "*"  # as the name of an import that is computed at run time
_IMPORTERS = "import_module", "__import__"
MAX_COMPARED_BYTES = 16 << 20  # a larger file of a release is compared with its record by size
_MADE_AT_INSTALL = re.compile(r"\.\./|/|bin/|[^/]*\.dist-info/|[^,]*\.(pth|pyc),")
_PLUGINS = (
    "vllm.general_plugins",
    "vllm.platform_plugins",
    "sglang.srt.plugins",
    "sglang.srt.platforms",
)

# By where an import finds them, such as `acme/ops/rope.py`. That is the same on every server.
Files = dict[PurePath, Path]


class _Unit(NamedTuple):
    """A module, or a package with all that is in it."""

    place: PurePath
    spec: ModuleSpec


def digest_code(model: torch.nn.Module) -> bytes:
    """The source files of its layers' classes and hooks, and the releases that those are part of.
    Any other package with a layer or a plugin counts whole, since a layer may call any of it,
    and so does what it or a model's own code imports. So does any edit of an installed library.
    An install with no edits keeps the digest of release 0.12, whose blocks must still hit.

    Call it as soon as the model is loaded. Each file is read once, since a later edit changes the
    file and not the running code.
    """
    owners: set[object] = set()
    for layer in model.modules():
        owners.update(type(layer).__mro__)
        owners.update(layer._forward_hooks.values(), layer._forward_pre_hooks.values())
    names = {getattr(owner, "__module__", None) or "" for owner in owners}
    folders = tuple(f"{name.rpartition('.')[0]}." for name in names if name.startswith(_REMOTE))
    names.update(name for name in list(sys.modules) if name.startswith(folders))
    own = (name for name in names if name.partition(".")[0] not in _LEFT_OUT)
    digests = {_digest_module(name) for name in own}
    names.update(type(getattr(layer, "quant_method", None)).__module__ for layer in model.modules())
    names.update(each.module for group in _PLUGINS for each in metadata.entry_points(group=group))
    packages = {name.partition(".")[0] for name in names if not name.startswith(_REMOTE)}
    others = (packages & sys.modules.keys()) - _LEFT_OUT - _NOT_FOLLOWED
    digests.update(_digest_package(name) for name in others)
    engines = packages & _ENGINES & sys.modules.keys()
    digests.update(_digest_engine(name) for name in engines if not _has_record(name))
    digests.update(_digest_edits())
    digests.update(_digest_own_imports(name) for name in names if name.startswith(_REMOTE))
    return digest("code", *sorted(digests))


@functools.cache
def _digest_module(name: str) -> bytes:
    """Its name is left out, as it may hold the model's path."""
    file = Path(getattr(sys.modules.get(name), "__file__", None) or "")
    release = getattr(sys.modules.get(name.partition(".")[0]), "__version__", "")
    return digest(file.read_bytes() if file.is_file() else b"", str(release))


@functools.cache
def _digest_package(name: str) -> bytes:
    files = _files_of(_unit_of(name, whole=True))
    releases: dict[str, str] = {}
    for distribution in _distributions().get(name, [name]):
        _note_releases(distribution, releases)
    named = files if hasattr(sys.modules[name], "__path__") else {}  # a lone module's name is free
    code = _digest_module(name), digest_files(named), _digest_imports(files, name)
    return digest(*code, *sorted(releases.values()))


@functools.cache
def _digest_engine(name: str) -> bytes:
    """For one that runs from its source tree. Its other files may be made while it runs."""
    files = _files_of(_unit_of(name, whole=True))
    return digest_files({place: file for place, file in files.items() if place.suffix in _CODE})


@functools.cache
def _digest_edits() -> set[bytes]:
    """Of every library, since any may be loaded later. One that is as installed adds nothing."""
    names = {name for names in _distributions().values() for name in names if name}
    names.discard("pip")  # no worker runs it, and Python's distributors patch it past its record
    return {digest_files(edited) for name in names if (edited := _edited_files(name))}


@functools.cache
def _digest_own_imports(name: str) -> bytes:
    return _digest_imports(_files_of(_unit_of(name)), _REMOTE.rstrip("."))


def _digest_imports(files: Files, own: str) -> bytes:
    """Of what these files import, whether or not their package declares it: a library's release,
    or else its files. The text is read, since what is loaded by now differs between processes."""
    unread, counted, releases = dict(files), Files(), dict[str, str]()
    places = set[PurePath]()
    seen, skipped = set[str](), _LEFT_OUT | _NOT_FOLLOWED | {own, "", "__main__"}
    while unread:
        names = _imports_of(*unread.popitem()) - seen
        if _ANY in names:
            seen.add(_ANY)
            names = names - {_ANY} | _all_importable() - seen
        for name in names:
            seen.add(name)
            if (top := name.partition(".")[0]) in skipped:
                continue
            for distribution in _distributions().get(top, ()):
                _note_releases(distribution, releases)
            if (unit := _unit_of(name)) and unit.place not in places:
                places.add(unit.place)
                if not _is_in_a_release(unit):
                    counted |= (found := _files_of(unit))
                    unread |= found
    return digest("imports", digest_files(counted), *sorted(releases.values()))


def _imports_of(place: PurePath, file: Path) -> set[str]:
    """A name that is computed at run time is `_ANY`, unless it stays within its package."""
    names: set[str] = set()
    with suppress(OSError, SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        for node in ast.walk(ast.parse(file.read_bytes() if file.suffix == ".py" else "")):
            match node:
                case ast.Import():
                    names.update(alias.name for alias in node.names)
                case ast.ImportFrom(module=module, level=level):
                    with suppress(ImportError):  # it leads out of its package
                        name = resolve_name(
                            "." * level + (module or ""), ".".join(place.parent.parts)
                        )
                        names.update(f"{name}.{alias.name}" for alias in node.names)
                case ast.Call(
                    ast.Attribute(attr=function) | ast.Name(function), arguments, keywords
                ) if function in _IMPORTERS:
                    match [*arguments, *(each.value for each in keywords)]:
                        case [ast.Constant(str(name)), *_]:
                            names.add(name)
                        case [ast.JoinedStr([ast.Constant(str(start)), *_]), *_] if start[0] == ".":
                            pass
                        case _:
                            names.add(_ANY)
    return names


def _all_importable() -> set[str]:
    """Every library, and every module or package on the path, but for Python's own."""
    folders = [folder for folder in sys.path if folder != sysconfig.get_path("stdlib")]
    return {*_distributions(), *(module.name for module in pkgutil.iter_modules(folders))}


def _unit_of(name: str, whole: bool = False) -> _Unit | None:
    """The module or package that a name lies in, which this does not import.

    Any folder passes for a namespace package, such as one of logs in the working folder. So unless
    it is wanted `whole`, only the part that is named counts.
    """
    top, *parts = name.split(".")
    if top in sys.modules and not getattr(sys.modules[top], "__spec__", None):
        return None  # it was made in memory
    first = name if name in sys.modules and name.startswith(_REMOTE) else top
    spec, place = find_spec(first), PurePath(*first.split("."))
    while spec and not (spec.origin or whole):
        if not parts:
            return None
        place /= parts.pop(0)
        spec = PathFinder.find_spec(place.name, list(spec.submodule_search_locations or ()))
    return _Unit(place, spec) if spec else None


def _files_of(unit: _Unit | None) -> Files:
    if not unit:
        return {}
    place, spec = unit
    if archive := getattr(spec.loader, "archive", None):  # a zip file
        return {place: Path(archive)}
    if spec.submodule_search_locations is None:
        return {place: Path(spec.origin)} if spec.origin and spec.has_location else {}
    folders = reversed(list(spec.submodule_search_locations))  # the first hides the others' files
    return dict(each for folder in folders for each in _files_in(Path(folder), place))


def _files_in(
    folder: Path, place: PurePath, above: frozenset[Path] = frozenset()
) -> Iterator[tuple[PurePath, Path]]:
    """Of every kind, since a package may compile its kernels or read tables. Links are followed."""
    if (real := folder.resolve()) in above:
        return
    with suppress(OSError):
        for entry in folder.iterdir():
            if os.path.isfile(entry):
                yield place / entry.name, entry
            elif os.path.isdir(entry) and entry.name != "__pycache__" and entry.name[0] != ".":
                yield from _files_in(entry, place / entry.name, above | {real})


def digest_files(files: Files) -> bytes:
    """One that cannot be read cannot have been loaded either."""
    digests = []
    for place, path in sorted(files.items()):
        with suppress(OSError), path.open("rb") as file:
            digests.append(digest(os.fsencode(place), hashlib.file_digest(file, "sha256").digest()))
    return digest("files", *digests)


_distributions = functools.cache(metadata.packages_distributions)


@functools.cache
def _installed_files(name: str) -> dict[Path, str]:
    """A distribution's files, with their lines in its record. Those that an installer makes name
    the server's paths, and are left out. An editable install has none: they change without it."""
    with suppress(metadata.PackageNotFoundError):
        distribution = metadata.distribution(name)
        origin = json.loads(distribution.read_text("direct_url.json") or "{}")
        if not origin.get("dir_info", {}).get("editable"):
            folder = Path(str(distribution.locate_file(""))).resolve()
            lines = (distribution.read_text("RECORD") or "").splitlines()
            kept = (line for line in lines if not _MADE_AT_INSTALL.match(line))
            return {folder / line.partition(",")[0]: line for line in kept}
    return {}


def _edited_files(name: str) -> Files:
    """Those of a distribution's files of code that differ from its record."""
    edited = Files()
    for file, line in _installed_files(name).items():
        place, recorded, size = [*line.split(","), "", ""][:3]
        if file.suffix in _CODE and recorded.startswith("sha256="):
            with suppress(OSError), file.open("rb") as opened:
                if (size_bytes := os.fstat(opened.fileno()).st_size) > MAX_COMPARED_BYTES:
                    is_edited = str(size_bytes) != size
                else:
                    found = base64.urlsafe_b64encode(hashlib.sha256(opened.read()).digest())
                    is_edited = f"sha256={found.decode().rstrip('=')}" != recorded
                if is_edited:
                    edited[PurePath(place)] = file
    return edited


@functools.cache
def _has_record(package: str) -> bool:
    """Whether the package that is loaded is the one whose files an installer has recorded."""
    loaded = os.path.realpath(getattr(sys.modules[package], "__file__", None) or "")
    files = (file for name in _distributions().get(package, ()) for file in _installed_files(name))
    return any(os.path.realpath(file) == loaded for file in files if file.parent.name == package)


def _is_in_a_release(unit: _Unit) -> bool:
    """By its file and not by its name, which other code may share or hide."""
    file = Path(unit.spec.origin or "")
    distributions = _distributions().get(unit.place.parts[0], ())
    return any(file.parent.resolve() / file.name in _installed_files(d) for d in distributions)


def _note_releases(distribution: str, releases: dict[str, str]) -> None:
    """Of this one and all that it requires, short of the engine and what that requires."""
    name = re.sub(r"[-_.]+", "_", distribution).lower()
    if name in releases or name in _LEFT_OUT or name in _NOT_FOLLOWED:
        return
    with suppress(metadata.PackageNotFoundError):
        # Builds of many commits have one version.
        build = digest(*sorted(_installed_files(name).values())).hex()
        releases[name] = f"{name} {metadata.version(name)} {build}"
        for requirement in metadata.requires(name) or ():
            if not re.search(r"\bextra\s*==", requirement):
                _note_releases(re.split(r"[^\w.-]", requirement)[0], releases)
