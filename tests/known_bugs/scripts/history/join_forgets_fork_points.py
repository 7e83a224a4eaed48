"""K584. Promise 2: "a match finds the whole prefix", and any block outlasts "a join".

Trigger, with no fault: a shared prompt expires before the chats that follow it. Nodes join. An
edited chat stores the prompt again, with the first blocks of the old chat. A replica that has
not met the prompt now matches 16 of the old chat's 57 stored blocks, until the replica that has
met it matches. So this is not K16, which needs that no running replica has met it. With
`--control` no node joins.

Cause: only *marks* (node/memory/forks.py, `Marks`) then tell that a run begins after the prompt.
cluster/node/handover.py moves blocks but no marks, and executor/transfer/routes.py, `merge`,
drops even those of a holder that is still asked (`last.marks`).
"""

import asyncio

from _rig import Rig, chain, find, now


async def scene(control):
    async with Rig("etcd", 3, 0, replicas=((0,), (0,)), capacity="32MiB") as rig:
        prompts = [chain(("prompt", n), 8) for n in range(80)]
        chats = [chain("chat", 49, prompt) for prompt in prompts]
        for prompt in prompts:
            await rig.store_chain(0, prompt, "acme", expire_s=30)
        expired = now() + 30.5
        await asyncio.sleep(20)
        for prompt, chat in zip(prompts, chats, strict=False):
            for blocks in chain(1, 1, prompt), chain(2, 1, prompt), chain(3, 1, prompt), chat:
                assert (await rig.store_chain(0, blocks, "acme", expire_s=30))[1].ok
        for n in () if control else (3, 4):
            await rig.start_node(n)
        await asyncio.sleep(expired - now())
        for chat in chats:
            assert (await rig.store_chain(1, chain("edit", 2, chat[:16]), "acme", expire_s=30))[
                1
            ].ok
        hits = [
            [(await rig.call(replica, "match", chat, tenant="acme")).hits for chat in chats]
            for replica in (1, 0, 1)
        ]
        for words, found in zip(
            ("one replica", "the replica that had met the prompts", "the first again"),
            hits,
            strict=False,
        ):
            print(
                f"{words}: expected 80 matches of 57 blocks, got {found.count(57)}; the others end at {sorted(set(found) - {57})}"  # noqa: E501
            )
        assert now() < expired + 15
        return min(hits[0]) < 57


find(scene)
