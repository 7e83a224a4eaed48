"""K606: a hypervisor withholds a process's core in bursts, and its watchers cannot see that."""

import os
import signal
import time
from contextlib import suppress
from math import inf

from open_bugs import open_bug, promised

from simulation.clock import Clock
from simulation.world import Setup, running


@open_bug("K606")
def test_a_node_that_loses_its_core_for_under_a_second_at_a_time_is_not_taken_for_sick():
    with running(clock := Clock(0), Setup(ranks=2)) as world:
        world.wait_healthy()
        [replica], [node] = world.replicas, world.nodes
        world.checks.throttled_until_s = inf
        for _ in range(2):
            clock.run(clock.now + 2)
            node.process.pause(0.9)
            world.store_plain(replica, world.fresh_keys(1))
        clock.run(clock.now + 1)
        promised(world.healthy())


@open_bug("K606", strict=False)
def test_an_executor_that_loses_its_core_for_a_moment_is_not_ended(cluster):
    [rank] = cluster.replica(ranks=1).ranks
    os.kill(pid := rank.stats().executor_pid, signal.SIGSTOP)
    time.sleep(1.5)
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGCONT)
    promised(rank.stats().executor_restarts == 0)
