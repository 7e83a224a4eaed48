"""A digest of the code that a loaded model runs.

An engine's version does not name it: it may come from a model's folder, a plugin or transformers.
"""

import functools
import sys
from pathlib import Path

import torch

from kvpact.identity import digest

_REMOTE = "transformers_modules."  # where transformers imports a model's own code
_LEFT_OUT = sys.stdlib_module_names | {"torch"}


def digest_code(model: torch.nn.Module) -> bytes:
    """The source files of its layers' classes and hooks, and the releases that those are part of.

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
    return digest("code", *sorted({_digest_module(name) for name in own}))


@functools.cache
def _digest_module(name: str) -> bytes:
    """Its name is left out, as it may hold the model's path."""
    file = Path(getattr(sys.modules.get(name), "__file__", None) or "")
    release = getattr(sys.modules.get(name.partition(".")[0]), "__version__", "")
    return digest(file.read_bytes() if file.is_file() else b"", str(release))
