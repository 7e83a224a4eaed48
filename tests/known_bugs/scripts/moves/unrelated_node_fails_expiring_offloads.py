"""P25, E12: an operation is not failed "unless a fault touched its own ranks, links or nodes".

Trigger: a tenant has stored one block with a longer `expire_s` than its usual one. One node of a
list dies. Offloads that repeat the usual `expire_s` for chats on the other nodes all fail,
though they shorten nothing. With `--deadline` the node is paused, and new blocks for the other
nodes fail if they have `deadline_s=0.15`. With `--control` the tenant has no longer block.

Cause: executor/transfer/expiry_rounds.py. `_owe` makes no debt for a hit, and `go_on` none once
the task is stopped.
"""

import asyncio
import signal
import sys

from _rig import Rig, chain, find


async def scene(control):
    async with Rig("list", 4, 0, ((0,),), "64MiB", size=4096, shards=1, slots=256) as rig:
        await rig.store_chain(0, chain("long", 1), "t", expire_s=3600 if control else 86400)
        chats = [chain(n, 4) for n in range(40)]
        if "--deadline" in sys.argv:
            found = [(await rig.call(0, "match", c, tenant="t")) for c in chats]
            rig.nodes[3].send_signal(signal.SIGSTOP)
            terms = {"expire_s": 3600, "deadline_s": 0.15}
            calls = [rig.call(0, "offload", m.blocks, m.found, "t", **terms) for m in found]
            done = await asyncio.gather(*calls)
        else:
            await rig.stop_node(3)
            await asyncio.sleep(12)
            for chat in chats:
                assert (await rig.store_chain(0, chat, "t", expire_s=3600))[1].ok
            done = [(await rig.store_chain(0, c, "t", True, expire_s=3600))[1] for c in chats]
        failed = [each for each in done if not each.ok]
        print(len(failed), "of 40 offloads failed", failed[:1])
        return len(failed) > 30


find(scene)
