"""After an executor's death, a rank that is a little behind waits a whole `peer_timeout_s` for a
call that has already failed on its peers.

Promise 3: "While most of the ranks can reach each other, their calls end within 2 s of a fault,
even if their executor dies or freezes." Promise 6: offloads are stored again within 10 s. A
scheduler that waits for its calls in lock step stands still for all that time.

Trigger: `peer_timeout_s` is over 2 s. Rank 0 makes a call, the executor is killed, and rank 1
makes the same call 0.6 s after rank 0, which is well in time. It shows with ids and with labels.

Cause: executor/recovery.py, `Recovery.pass_on` fails the calls that the dead executor had taken,
by one `Recovered` record. Their ids and names are lost with it: `Gathering`
(executor/gathering.py) starts with no last ids, and `Intake._tell_failures` saves only the names
that failed while it lived. So the successor takes rank 1 for the first to make that call, and
waits for rank 0.
"""

import os
import signal
import time

import _rig

PEER_TIMEOUT_S = 15


def submit(own, op_id, label):
    own.call = own.ex.offload(op_id, [b"key"], [0], if_absent=True, label=label)
    assert own.call.accepted, own.call


def result(own):
    return repr(own.call.result(60)), time.monotonic()


def scene(rig, control):
    store, slow = rig.store(1), []
    for machines, op_id, label in (
        ((1, 1), None, "request 1"),
        ((1, 1), 1, None),
        ((1, 2), None, "request 1"),
    ):
        replica = rig.replica(store, machines, peer_timeout_s=PEER_TIMEOUT_S)
        first, second = replica.ranks
        pid = first.do(_rig.stats).executor_pid
        first.do(submit, op_id, label)
        time.sleep(0.2)
        fault = time.monotonic()
        if not control:
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.4)
        second.do(_rig.wait_ready)
        second.do(submit, op_id, label)
        ends = replica.do(result)
        print(
            f"machines {machines}, id {op_id}, label {label!r}; expected: both calls end within 2 s"
        )
        for rank, (done, at) in enumerate(ends):
            print(f"got on rank {rank}: {done} after {at - fault:.2f} s")
            slow.append(at - fault > 4)
    return any(slow)


_rig.main(scene)
