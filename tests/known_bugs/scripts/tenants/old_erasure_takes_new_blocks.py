"""Promises: after an erasure "the tenant may store new blocks at once" (docs/tenants.md), and a
retained block stays "until its time is over" (docs/promises.md, 2).

Trigger: after a successful erasure, the nodes of a fixed list and its replicas all start in new
containers. The tenant stores new blocks. Later a replica starts on a machine that remembers the
erasure. With `--control` that replica starts on a new machine too.

Cause: node/index/staging.py, origin_of, gives a write the last era that its node knows, which is
0 again. When the old entry arrives, Log.erases takes the new writes for earlier ones.
"""

import os
import shutil
import time

from _rig import chain, main

STORE = "127.0.0.1:7400"


def scene(rig, control):
    def replica_on(machine):
        os.environ["XDG_CACHE_HOME"] = str(rig.root / machine)
        return rig.replica(STORE)

    node, first = rig.node(7400), replica_on("old machine")
    first.store(chain("before", 8), tenant="acme")
    assert rig.cli("erase", "acme", "--store", STORE, "--yes").returncode == 0
    time.sleep(1)
    first.close()
    node.kill()
    node.wait()
    for name in ("data7400", "cache7400"):
        shutil.rmtree(rig.root / name)
    rig.node(7400)
    replica = replica_on("new machine")
    new = replica.store(chain("after", 8), tenant="acme", retain_s=3600)
    assert all(new.retained) and replica.hits(new.exact_keys) == 8
    replica_on("another new machine" if control else "old machine")
    time.sleep(1)
    hits = replica.hits(new.exact_keys)
    print(f"retained blocks that were stored after the erasure: expected 8 hits, got {hits}")
    return hits != 8


main(scene)
