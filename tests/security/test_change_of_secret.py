"""K775: the manual's steps for a new secret lock no client out."""

import re
from pathlib import Path

from cluster import eventually
from disk.nodes import quiet_folder
from membership.blocks import stop
from routers.chains import chain, store

from kvpact import Catalog

MANUAL = Path(__file__).parents[2] / "docs/security.md"
OLD, NEW = "correct-horse-battery", "a new secret"


def test_catalogs_still_work_if_only_the_clients_that_the_manual_names_are_restarted(cluster):
    """A gateway's links to the store are those of its catalog."""
    named = re.search(r"Restart each ([^.]+) with the new secret", MANUAL.read_text())[1]
    node = cluster.node("8MiB", "--data-dir", quiet_folder(cluster), env={"KVPACT_SECRET": OLD})
    hashes = store(replica := cluster.replica(2, secret=OLD), chain("a", 3))
    identity = replica.ranks[0].identity
    replica.close()

    def start(secret):
        return cluster.enter_context(Catalog(cluster.store, identity, secret=secret))

    def all_hit():
        return all(each.peek(hashes).leading_hits == 3 for each in catalogs.values())

    catalogs = {client: start(OLD) for client in ("gateway", "router")}
    node.env |= {"KVPACT_SECRET": NEW, "KVPACT_OLD_SECRET": OLD}
    stop(node), node.start()
    eventually(all_hit, 15)
    for client in filter(named.__contains__, catalogs):
        catalogs[client].close()
        catalogs[client] = start(NEW)
    del node.env["KVPACT_OLD_SECRET"]
    stop(node), node.start()
    eventually(all_hit, 15)
