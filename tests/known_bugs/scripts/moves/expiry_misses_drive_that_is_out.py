"""B23, P32, D5: the earlier expiry holds for every write, and a drive may be left out at a restart.

Trigger: a node reboots, and its drive cannot be opened for a while. Meanwhile a chat on that
drive is stored with `expire_s=1`. Once the drive answers, the chat hits for good. With `--away`
that offload comes while the node is down. With `--control` it does too, and the drive opens at
once.

Cause: node/serve/shortenings.py. `expire` and `_pay` wait only for `is_reading_indexes`, which
is false for a drive in trouble. So the node confirms, or saves the debt as paid, without its
index.
"""

import asyncio
import shutil
import signal
import sys

from _rig import Rig, chain, find


async def scene(control):
    more = {"size": 4096, "shards": 1, "drives": 1}
    async with Rig("list", 2, 0, ((0,),), "32MiB", "72MiB", **more) as rig:
        _, first = await rig.store_chain(0, chat := chain("chat", 8), "t", expire_s=86400)
        home = (await rig.counts("blocks")).index(8)
        await asyncio.sleep(6)
        await rig.stop_node(home, signal.SIGTERM)
        shutil.rmtree(rig.folders(home)[0])
        await asyncio.sleep(1)
        if is_away := control or "--away" in sys.argv:
            _, second = await rig.store_chain(0, chat, "t", expire_s=1)
        if not control:
            await rig.drive(home, 0, "dead")
        await rig.start_node(home)
        await asyncio.sleep(8)
        if not is_away:
            _, second = await rig.store_chain(0, chat, "t", expire_s=1)
        assert second.ok, second
        await rig.drive(home, 0, "well")
        await asyncio.sleep(12)
        reload = await rig.call(0, "reload", chat, first.exact, "t")
        print("12 s after", second, "with expire_s=1:", reload)
        return "h" in reload.v


find(scene)
