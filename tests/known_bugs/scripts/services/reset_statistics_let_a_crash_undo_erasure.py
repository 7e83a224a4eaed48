"""After CONFIG RESETSTAT, a crash of Valkey undoes an erasure that was confirmed.

Promise: B26; valkey.md, "`kvpact erase` succeed[s] only once a crash or a failover would not
undo" it.

Trigger: the statistics are reset after the latest snapshot. --control leaves that out.

Cause: backends/valkey/lasting.py takes `rdb_saves` of 0 for "has no file", but it is a
statistic.
"""

from _rig import CONTROL, main, names


def scene(rig):
    server = rig.valkey(0, "--save", "3600 1")
    (replica := rig.replica(server.url)).store(chains := names("acme", 20), tenant="acme")
    replica.close()
    server.ask("SAVE")
    if not CONTROL:
        server.ask("CONFIG", "RESETSTAT")
    status, _ = rig.command("erase", "acme", "--yes", "--store", server.url)
    server.kill(), server.start()
    got = rig.replica(server.url).get(chains, tenant="acme")
    print("expected no hit; got", got)
    return status == 0 and "hit" in got


main(scene)
