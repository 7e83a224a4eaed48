"""P5, B25: any block outlasts a join and a drain.

Trigger: the nodes' drives are about 80% full. A rolling restart gives them racks. With
`--control` it gives none.
"""

import asyncio
import os
import sys

from _rig import Rig, chain, find


async def scene(control):
    old = {"old_nodes": range(6), "old_replicas": [0]} if "--old" in sys.argv else {}
    async with Rig(
        "etcd", 6, 0, ((0,),), "8MiB", "64MiB", size=64 << 10, shards=1, slots=128, **old
    ) as rig:
        kept = []
        for n in range(int(os.environ.get("CHATS", 1200))):
            kept.append((await rig.store_chain(0, chain(n, 2), "t", copies=2))[1])
            await asyncio.sleep(0.005)

        async def lost(what):
            nonlocal kept
            await asyncio.sleep(6)
            left = [
                o for o in kept if o.ok and (await rig.call(0, "reload", o.blocks, o.exact, "t")).ok
            ]
            print(
                what,
                len(kept) - len(left),
                "of",
                len(kept),
                "lost",
                await rig.figures("disk_blocks", "short_blocks"),
            )
            count, kept = len(kept) - len(left), left
            return count

        await lost("start")
        rig.racks = 0 if control else 2
        for n in range(6):
            await rig.stop_node(n, 15)
            await rig.start_node(n)
        await asyncio.sleep(15)
        return await lost("replaced")


find(scene)
