"""retention.md: retained blocks take "Half" of a node's memory (`--retained-share 0.5`), one tenant
"three quarters" of that, "so there is always some for one more".

Trigger, with no fault: racks of three nodes and of one. A tenant offloads with retain_s and
copies=2. It pins 80% of the lone node, where no other tenant can retain a block any more. With
`--control` the offloads have one copy.

Cause: node/copy/shelf.py, `reserve` and `_amend`, pass `is_promised=True` for every copy from
another node. So `Pins.room_for` gives a new offload's second copy the room that is meant for a
drain, with no regard to the share or the tenant.
"""

from _rig import Rig, chain, find, place


async def scene(control):
    rig = Rig("list", 4, 2, replicas=((0,),), capacity="64MiB", size=16384, slots=100)
    rig.rack = lambda node: node // 3
    async with rig:
        for n in range(200):
            assert (
                await rig.store_chain(
                    0, chain(n, 8), "acme", retain_s=3600, copies=1 if control else 2
                )
            )[1].ok
        shares = [round(size / (64 << 20), 2) for size in await rig.counts("retained_bytes")]
        others = [
            (await rig.store_chain(0, chain(n, 1), "other", retain_s=3600))[1] for n in range(40)
        ]
        there = [each.first["retained"][0] for each in others if place(each.keys[0]) % 4 == 3]
        print(f"one tenant's retained share of each node: expected at most 0.38, got {shares}")
        print(
            f"another tenant's first blocks on the last node: expected {len(there)} retained, got {sum(there)}"  # noqa: E501
        )
        return max(shares) > 0.5 or not all(there)


find(scene)
