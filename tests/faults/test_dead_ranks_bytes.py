"""What a killed executor had yet to send never reaches the node."""

import os
import subprocess
import sys
import time

import psutil
from cluster import Cluster
from writes import keys_sent_unasked

CUT = """
    tc qdisc add dev lo root handle 1: htb
    tc class add dev lo parent 1: classid 1:1 htb rate 1mbit
    tc qdisc add dev lo parent 1:1 pfifo limit 0
    tc filter add dev lo parent 1: protocol ip u32 match ip sport {} 0xffff flowid 1:1
"""


def play():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster() as cluster:
        node = cluster.node()
        doomed, other = cluster.replica(1), cluster.replica(1)
        keys, later_keys = keys_sent_unasked(doomed), other.run("match", [b"key"]).keys
        executor = psutil.Process(doomed.ranks[0].stats().executor_pid)
        links = (link for link in executor.net_connections() if link.raddr)
        (port,) = (link.laddr.port for link in links if node.address.endswith(str(link.raddr.port)))
        subprocess.run(["sh", "-ec", CUT.format(port)], check=True)
        keeper = executor.parent()
        keeper.suspend()  # so that no successor tells the node a verdict
        try:
            doomed.submit("offload", keys, [0])
            time.sleep(0.1)
            executor.kill()
            other.fill(0, "later")
            assert other.run("offload", later_keys, [0]).verdicts == ("stored",)
            received = node.stats().bytes_in
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
            time.sleep(3)  # for the kernel's next try
            assert node.stats().bytes_in == received and not node.stats().staged_writes
            assert other.run("reload", later_keys, [1]).ok == (True,) and other.holds(1, "later")
        finally:
            keeper.resume()


def test_a_dead_replicas_write_does_not_hide_one_that_was_stored_after_its_death(own_network):
    environment = os.environ | {"PYTHONPATH": os.path.dirname(os.path.dirname(__file__))}
    subprocess.run(["unshare", "-rn", sys.executable, __file__], env=environment, check=True)


if __name__ == "__main__":
    play()
