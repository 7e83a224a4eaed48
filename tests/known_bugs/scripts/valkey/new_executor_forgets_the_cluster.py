"""After a scale-in, a replaced executor never finds the healthy cluster again.

Promise: docs/valkey.md, "Scale in: ... Remove the emptied server whenever you like".
docs/api.md, an executor that dies "is replaced at once". docs/promises.md 6, offloads are stored
again within 10 s.

Trigger: the server that `store=` names is emptied and removed, which the replica follows. Later
its executor is killed. With `--control` another server is removed.

Cause: the topology is only in the executor's memory. `ValkeyBackend.__init__`
(backends/valkey/backend.py) starts from the seeds alone. A seed that is down after a failover
does the same.
"""

import os
import signal
import time
from contextlib import suppress

from _rig import CONTROL, Replica, chain, cluster, main, until


def find():
    servers, _ = cluster(4)
    replica = Replica(servers[0].url)
    leaving = servers.pop(number := int(CONTROL))
    name, slots = leaving.name, (4096 * number, 4096 * number + 4095)
    leaving.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", *slots, "NODE", servers[-1].name)
    until(lambda: all(b"cluster_size:3" in server.ask("CLUSTER", "INFO") for server in servers))
    leaving.kill()
    servers[0].ask("CLUSTER", "FORGET", name)
    time.sleep(4)
    replica.await_store()
    os.kill(replica.ranks[0].stats().executor_pid, signal.SIGKILL)
    with suppress(TimeoutError):
        until(lambda: all(replica.offload(chain(os.urandom(8), 4)).ok), 20)
        print("offloads are stored again")
        return False
    print(
        f"expected offloads within 10 s; after 20 s the obstacle is {replica.ranks[0].stats().obstacle}"  # noqa: E501
    )
    return True


main(find)
