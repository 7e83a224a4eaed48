"""A node that starts empty during an upgrade finishes it by itself, and cannot go back.

Promise: upgrades.md, "Until the upgrade is finished, any node can go back to the earlier release
with its blocks", and until then "offloads with a tenant ... fail as `unsupported`".

Trigger: on a fixed list of 0.9, a node comes back as this release with an empty directory, as
after a reboot under the systemd unit, or a new machine. Nobody runs `kvpact upgrade`. With
--control it keeps its directory.

Cause: cli/store.py gives a node of a fixed list the newest level if its directory is new,
whatever the level of the store's other nodes.
"""

import shutil
import time

from _rig import CONTROL, listed, main, names, need, release


def scene(rig):
    old, store = release("0.9"), listed(0, 1)
    for n in range(2):
        rig.node(n, programs=old)
    rig.stop(0)
    if not CONTROL:
        shutil.rmtree(rig.root / "data0")
    rig.node(0)
    replica, chains = rig.replica(store), names("b", 20)
    need(replica.put(chains) == {"stored": 20}, "not stored")
    with_tenant = replica.put(chains, tenant="acme")
    rig.command("status", "--store", store)

    rig.stop(0)
    went_back = rig.node(0, programs=old, must=False)
    time.sleep(6)
    got = replica.get(chains)
    print(
        "expected: 20 offloads with a tenant are unsupported, 0.9 starts again, and 20 chains hit"
    )
    print(f"got: {with_tenant}; 0.9 starts: {went_back}; {got}")
    print(rig.log("node0").splitlines()[-1])
    return not went_back or got != {"hit": 20}


main(scene)
