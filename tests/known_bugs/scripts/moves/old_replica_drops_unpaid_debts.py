"""B23, E10, U2: an earlier expiry reaches a node that was away.

Trigger: all is upgraded but one idle replica of 0.10. A chat's node is away for some minutes,
and the chat is stored with `expire_s=1`. The node serves it for good. With `--control` both
replicas are new. It takes up to 6.5 minutes.

Cause: 0.10 takes a debt for a passing entry, and adds a horizon beyond it, which all then obey.
"""

import asyncio
import signal
import time
from math import ceil

from _rig import Rig, chain, find


async def scene(control):
    more = {"size": 4096, "shards": 1, "old_replicas": [] if control else [1]}
    async with Rig("list", 3, 0, ((0,), (0,)), "64MiB", **more) as rig:
        _, first = await rig.store_chain(0, chat := chain("chat", 8), "t", expire_s=86400)
        home = (await rig.counts("blocks")).index(8)
        await rig.stop_node(home, signal.SIGTERM)
        await asyncio.sleep(1)
        assert (await rig.store_chain(0, chat, "t", expire_s=1))[1].ok
        rig.ranks[0, 0].stdin.close()  # or this replica would bring the time itself
        await rig.ranks[0, 0].wait()
        await asyncio.sleep(ceil((time.time() + 60) / 300) * 300 + 6 - time.time())
        await rig.start_node(home)
        await asyncio.sleep(8)
        reload = await rig.call(1, "reload", chat, first.exact, "t")
        print("minutes after expire_s=1:", reload)
        return "h" in reload.v


find(scene)
