"""A submit of the most keys takes under 1 ms of CPU, in whatever form they are given."""

import os
import subprocess
import sys
import time
from contextlib import contextmanager
from itertools import islice, takewhile

import numpy as np
import pytest
from open_bugs import open_bug, promised

COUNT = 4096
HASHES = [b"%064d" % n for n in range(COUNT)]


def alternating(cluster, replica, name):
    """Placed keys of this replica, and of one that has switched."""
    other = cluster.replica(1)
    other.ranks[0].switch_generation(name, same_weights=True)
    both = [each.run("match", HASHES).keys for each in (replica, other)]
    return [both[n % 2][n] for n in range(COUNT)]


def stored(replica):
    return replica.run("offload", HASHES, range(COUNT)).exact_keys


FORMS = {
    "bytearrays": lambda *_: (list(map(bytearray, HASHES)), range(COUNT)),
    "memoryviews": lambda *_: (list(map(memoryview, HASHES)), range(COUNT)),
    "numpy slots": lambda *_: (HASHES, list(np.arange(COUNT))),
    "exact keys": lambda _, replica: (stored(replica), range(COUNT)),
    "two visits": lambda *rig: (alternating(*rig, "g1"), range(COUNT)),
    "two generations": lambda *rig: (alternating(*rig, "g2"), range(COUNT)),
}


TRIES = 200  # the least of so many shows whether a form is packed in C, on a busy machine too


@pytest.mark.parametrize("form", FORMS)
def test_a_submit_of_the_most_keys_takes_under_1_ms_of_cpu(cluster, form):
    replica = cluster.replica(ranks=1, slots=COUNT, slice_bytes=64)
    keys, slots = FORMS[form](cluster, replica)
    took_s = []
    for op_id in islice(replica.ids, TRIES):
        began_s = time.thread_time()
        submission = replica.ranks[0].offload(op_id, keys, slots, if_absent=True)
        took_s.append(time.thread_time() - began_s)
        submission.result(20)
        if min(took_s) < 0.001:
            break
    assert min(took_s) < 0.001


@open_bug("K31: the kernel may take the core away", strict=False)
@pytest.mark.parametrize("form", FORMS)
def test_every_such_submit_takes_under_1_ms_on_a_shared_core(cluster, form):
    replica = cluster.replica(ranks=1, slots=COUNT, slice_bytes=64)
    keys, slots = FORMS[form](cluster, replica)
    with shared_core():
        for op_id in many_time_slices(replica.ids):
            began_s = time.perf_counter()
            replica.ranks[0].offload(op_id, keys, slots, if_absent=True)
            promised(time.perf_counter() - began_s < 0.001)


@open_bug("K31: the kernel may take the core away in any call", strict=False)
def test_a_submit_takes_under_1_ms_on_a_shared_core(cluster):
    replica = cluster.replica(ranks=1)
    with shared_core():
        for op_id in many_time_slices(replica.ids):
            began_s = time.perf_counter()
            replica.ranks[0].lookup(op_id, HASHES)
            promised(time.perf_counter() - began_s < 0.001)


def many_time_slices(ids):
    """Goes on for a second of CPU. The kernel nearly always takes a shared core away in that."""
    end_s = time.thread_time() + 1
    return takewhile(lambda _: time.thread_time() < end_s, ids)


@contextmanager
def shared_core():
    cores = os.sched_getaffinity(0)
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as rival:
        try:
            for pid in (0, rival.pid):
                os.sched_setaffinity(pid, {min(cores)})
            yield
        finally:
            rival.kill()
            os.sched_setaffinity(0, cores)
