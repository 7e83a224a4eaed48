"""Notices weights that were written past an engine's calls, as by a trainer that shares them.

Such a write leaves no trace but its bytes, and reading them all takes as long as a whole step. So
each offload compares a sample with the one that was taken with the fingerprint. That finds an
update of a whole model, and can miss one of a few tensors. See journal/unseen-changes.md.
"""

from collections.abc import Callable, Iterable

import torch

from kvpact.adapters.fingerprint import is_readable

MATRICES = 32  # that are sampled, evenly among the layers
ELEMENTS = 256  # of each. A step of training changes about one in a hundred, or more


class WeightSamples:
    def __init__(self, models: Iterable[torch.nn.Module]) -> None:
        """Experts are left out, since engines move them among ranks. They have three dimensions."""
        places = [
            (layer, name)
            for model in models
            for layer in model.modules()
            for name, weight in layer._parameters.items()
            if _is_plain_matrix(weight)
        ]
        count = min(len(places), MATRICES)
        self._places = [places[at * len(places) // count] for at in range(count)]
        self._first = self._take(is_awaited=True)

    def check(self, *, is_awaited: bool = True) -> Callable[[], bool]:
        """Returns what tells whether the weights have changed. Unless this `is_awaited`, that may
        be called only once the device has done all that was queued."""
        taken, first = self._take(is_awaited=is_awaited), self._first
        return lambda: len(taken) != len(first) or not all(map(torch.equal, taken, first))

    def _take(self, *, is_awaited: bool) -> list[torch.Tensor]:
        by_device: dict[torch.device, list[torch.Tensor]] = {}
        for layer, name in self._places:
            if _is_plain_matrix(weight := layer._parameters.get(name)):
                row = weight.data[len(weight.data) // 2, :ELEMENTS]
                by_device.setdefault(row.device, []).append(row.contiguous().view(torch.uint8))
        return [
            torch.cat(rows).to("cpu", non_blocking=not is_awaited) for rows in by_device.values()
        ]


def _is_plain_matrix(weight: torch.Tensor | None) -> bool:
    if weight is None or type(data := weight.data) is not torch.Tensor:
        return False
    return data.dim() == 2 and data.shape[0] > 0 and data.shape[1] > 1 and is_readable(data)
