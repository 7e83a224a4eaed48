"""A confirmed erasure is undone by a failover and a restart of the new primary, with `save ''`.

Promise: B26; valkey.md, "`kvpact erase` succeed[s] only once a crash or a failover would not
undo" it.

Trigger: a Valkey replica was attached when the blocks were there, which leaves it a dump.rdb of
them. With --control it was attached before.

Cause: backends/valkey/lasting.py renews only the primaries' files. A replica needs only the
offset.
"""

from _rig import CONTROL, HOST, main, names, need, until


def scene(rig):
    first, second = rig.valkey(0), rig.valkey(1)

    def attach():
        second.ask("REPLICAOF", HOST, first.port)
        until(lambda: b"master_link_status:up" in second.ask("INFO"), "no replica")

    if CONTROL:
        attach()
    (replica := rig.replica(first.url)).store(chains := names("acme", 20), tenant="acme")
    replica.close()
    attach()
    status, _ = rig.command("erase", "acme", "--yes", "--store", first.url)
    first.kill()
    second.ask("REPLICAOF", "NO", "ONE")
    need(status or not second.blocks(), "the erasure was not replicated")
    second.process.terminate(), second.process.wait(), second.start()
    got = rig.replica(second.url).get(chains, tenant="acme")
    print("expected no hit; got", got)
    return status == 0 and "hit" in got


main(scene)
