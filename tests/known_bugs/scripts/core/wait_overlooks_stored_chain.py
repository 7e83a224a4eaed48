"""A waiting match goes on waiting for a second after its whole chain has been stored.

prefill-decode.md: "On a quiet executor it ends within about 25 ms of the last block's `stored`."

Trigger: the chain's first blocks are stored, and a decoder waits for the rest. Other chats then
branch off inside those first blocks. The prefill server matches only up to that point, and gets
the other keys from `extend`, so its run begins there.

Cause: executor/matching/waiting.py, `Wait._walked` fixes the places that it looks at
(`Walk.next_places`) from the fork points of its last walk. A run that begins at a later-made
fork point, before the first missing block, is at none of them. Only the next whole walk finds
it.
"""

import time

import _rig


def store(own, hashes, matched, label):
    found = own.ex.match(None, hashes[:matched], label=label).result(10)
    keys = (*found.keys, *found.extend(hashes[matched:]))[found.leading_hits :]
    assert all(own.ex.offload(None, keys, range(len(keys)), label=label).result(10).ok)
    return time.monotonic()


def wait(own, hashes, label):
    return own.ex.match(None, hashes, label=label, wait_s=10).result(
        20
    ).leading_hits, time.monotonic()


def scene(rig, control):
    nodes = rig.store(4)
    prefill, decode, delays = rig.replica(nodes), rig.replica(nodes), []
    for attempt in range(5):
        prompt = _rig.chain(f"prompt {attempt}", 8)
        hashes = prompt + _rig.chain(f"chat {attempt}", 8)
        prefill.do(store, prompt, 8, "prompt")
        decode.begin(wait, hashes, "wait")
        time.sleep(0.05)
        for other in () if control else range(4):
            prefill.do(store, prompt[:3] + _rig.chain(f"other {attempt} {other}", 2), 5, "other")
        stored = prefill.do(store, hashes, 3, "chat")[0]
        hits, ended = decode.end()[0]
        assert hits == 16
        delays.append(round(ended - stored, 3))
    print(f"expected: each wait ends about 0.025 s after `stored`\ngot: {delays}")
    return sorted(delays)[2] > 0.4


_rig.main(scene)
