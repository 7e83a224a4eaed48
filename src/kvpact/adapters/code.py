"""A digest of the code that a loaded model runs.

An engine's version does not name it: it may come from a model's folder, a plugin or transformers.
"""

import functools
import re
import sys
from contextlib import suppress
from importlib import metadata
from pathlib import Path

import torch

from kvpact.identity import digest

_REMOTE = "transformers_modules."  # where transformers imports a model's own code
_LEFT_OUT = sys.stdlib_module_names | {"torch"}
_RELEASED_WHOLE = {"vllm", "sglang", "transformers", "kvpact"}  # their release names all their code
_PLUGINS = (
    "vllm.general_plugins",
    "vllm.platform_plugins",
    "sglang.srt.plugins",
    "sglang.srt.platforms",
)


def digest_code(model: torch.nn.Module) -> bytes:
    """The source files of its layers' classes and hooks, and the releases that those are part of.
    Any other package with a layer or a plugin counts whole, since a layer may call any of it.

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
    others = (packages & sys.modules.keys()) - _LEFT_OUT - _RELEASED_WHOLE
    return digest("code", *sorted(digests | {_digest_package(name) for name in others}))


@functools.cache
def _digest_module(name: str) -> bytes:
    """Its name is left out, as it may hold the model's path."""
    file = Path(getattr(sys.modules.get(name), "__file__", None) or "")
    release = getattr(sys.modules.get(name.partition(".")[0]), "__version__", "")
    return digest(file.read_bytes() if file.is_file() else b"", str(release))


@functools.cache
def _digest_package(name: str) -> bytes:
    folders = map(Path, getattr(sys.modules[name], "__path__", ()))
    files = [file for each in folders for file in each.rglob("*") if file.suffix in (".py", ".so")]
    contents = sorted(digest(file.name, file.read_bytes()) for file in files if file.is_file())
    releases: dict[str, str] = {}
    for distribution in metadata.packages_distributions().get(name, [name]):
        _note_releases(distribution, releases)
    return digest(_digest_module(name), *contents, *sorted(releases.values()))


def _note_releases(distribution: str, releases: dict[str, str]) -> None:
    """Of this one and all that it requires, short of the engine and what that requires."""
    name = re.sub(r"[-_.]+", "_", distribution).lower()
    if name in releases or name in _LEFT_OUT or name in _RELEASED_WHOLE:
        return
    with suppress(metadata.PackageNotFoundError):
        releases[name] = f"{name} {metadata.version(name)}"
        for requirement in metadata.requires(name) or ():
            if not re.search(r"\bextra\s*==", requirement):
                _note_releases(re.split(r"[^\w.-]", requirement)[0], releases)
