"""A match with a short `wait_s` takes most of a second if its node is silent when it begins.

Promise: B28, `match(wait_s=)` "waits at most that long"; A29, it ends "by `wait_s` plus 0.15 s".
Trigger: the node is paused just before the call. With `--control` it is paused just after it.
Cause: `Wait.tick` (executor/matching/waiting.py) cuts a walk short only if an earlier one has
given a result, so nothing bounds the first.
"""

import signal
import time

from _rig import chain, main

WAIT_S = 0.2


def wait(own):
    began = time.monotonic()
    own.ex.match(1, chain("never stored", 8), wait_s=WAIT_S).result()
    return time.monotonic() - began


def scene(rig, control):
    replica = rig.replica(rig.store(1))
    if not control:
        rig.nodes[7400].send_signal(signal.SIGSTOP)
    replica.begin(wait)
    time.sleep(0.05)
    rig.nodes[7400].send_signal(signal.SIGSTOP)
    took_s = max(replica.end())
    print(f"a match with wait_s={WAIT_S} took {took_s:.2f} s")
    return took_s > WAIT_S + 0.3


main(scene)
