"""With a large wrapped pool, open calls end far more than 2 s after their executor freezes or dies.

Promise 3: "calls end within 2 s of a fault, even if their executor dies or freezes". api.md: an
executor that dies "is replaced at once".

Trigger: the ranks use `HostPool.wrap` over ordinary shared memory, as the SGLang adapter does,
and the executor has touched most slots. Then it stands still, or with FAULT=kill dies. To need
little memory, all eight ranks here wrap the same 6 GiB and hold the same shard, which maps as
much as eight pools of 6 GiB would.

Cause: executor/keeper/acting.py, `_Child.kill` waits until the old executor has exited, before
it forks the next. An exit undoes every page of every rank's pool that the executor has ever
touched (memory.py, `Region`), and nothing ever unmaps them earlier. So the time grows with the
pools.
"""

import os
import signal
import time

import _rig

from kvpact import HostPool, Span

SIZE, SLOTS, RANKS = 2 << 20, 3072, 8
FILE = os.memfd_create("pool")


def wrap(own):
    return HostPool.wrap(FILE, SLOTS, [Span(0, SIZE, SIZE)])


def use_slots(own, count):
    for start in range(0, count, 16):
        done = own.ex.offload(
            start, _rig.chain("key", 16), range(start, start + 16), if_absent=True
        )
        assert all(done.result(30).ok), done.result()


def open_call(own):
    own.call = own.ex.match(1, [b"never stored"], wait_s=60)
    assert own.call.accepted


def end_of_call(own):
    return repr(own.call.result(60)), time.monotonic()


def scene(rig, control):
    os.posix_fallocate(FILE, 0, SIZE * SLOTS)
    replica = rig.replica(rig.store(1), (1,) * RANKS, pool=wrap, shard=0, peer_timeout_s=10)
    replica.begin(use_slots, 16 if control else SLOTS)
    replica.end(400)
    replica.do(open_call)
    time.sleep(1)
    pid = replica.ranks[0].do(_rig.stats).executor_pid
    replica.begin(end_of_call)
    began = time.monotonic()
    os.kill(pid, signal.SIGKILL if os.environ.get("FAULT") == "kill" else signal.SIGSTOP)
    try:
        ends = replica.end()
    except BaseException:
        _rig.resume(pid)
        raise
    took = min(at for _, at in ends) - began
    print(f"expected: the open call ends within 2 s\ngot: {ends[0][0]} after {took:.2f} s")
    return took > 2


_rig.main(scene)
