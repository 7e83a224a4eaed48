"""Which of the slices that a reload has received cannot be used."""

from array import array
from collections.abc import Sequence

from kvpact.backends.protection import judge_decrypted
from kvpact.backends.task import Task
from kvpact.protocol import codes
from kvpact.protocol.messages import Drop

Fault = tuple[int, int, Drop | None]
"""A block's index among the positions, its code, and what to tell its node."""


def find_faults(
    task: Task, positions: Sequence[int], stamps: Sequence[int], sums: "array[int]"
) -> Sequence[Fault]:
    """With a plain slice's checksum mixed into it again, a sum is its writer's salt."""
    assert task.slices
    pools, salts = task.slices.pools, task.salts(task.ids_at(positions), stamps)
    if pools.protection.keyring:
        if max(found := judge_decrypted(sums)) == codes.HIT:
            return ()
    elif sums == salts:
        return ()
    else:
        found = bytes(
            codes.HIT if same else codes.CHECKSUM for same in map(int.__eq__, sums, salts)
        )
    faults: list[Fault] = []
    for at, code in enumerate(found):
        if code != codes.HIT:
            n, entry = divmod(at, len(pools.each))
            block, part = task.ids_at(positions[n : n + 1]), pools.section(entry, entry + 1).part
            drop = Drop(block, stamps[n], part, salts[at]) if code == codes.CHECKSUM else None
            faults.append((n, code, drop))
    return faults
