"""What these tests do again and again: as a replica, as an executor's link, and as an operator."""

import time

from cluster import eventually

from kvpact.backends.valkey.keys import write_key
from kvpact.backends.valkey.library import FUNCTION
from kvpact.protocol import codes

KEYS = [b"%d" % n for n in range(24)]
LAST_THIRD = 10922, 16383
AT_ONCE = "--repl-diskless-sync-delay", 0  # a replica's first synchronisation


def new_keys(label, count=24):
    return [f"{label} {n}".encode() for n in range(count)]


def write(replica, label, keys=KEYS):
    """Stores the keys within 10 s, and returns the exact keys. The store must not have had them."""

    def attempt():
        done = replica.run("offload", keys, [0] * len(keys), if_absent=True)
        return all(done.ok) and done.exact_keys

    replica.fill(0, label)
    exact_keys = eventually(attempt, 10)
    assert found(replica, exact_keys, label) == found(replica, keys, label) == {label}
    return exact_keys


def found(replica, keys, *labels):
    """Whose bytes the keys have, or None for those that are absent, once the store answers.
    Any other bytes than these labels' fail the test."""

    def attempt():
        reasons = replica.run("reload", keys, range(1, 1 + len(keys))).reasons
        return set(reasons) <= {None, "absent"} and reasons

    def label_in(slot):
        (label,) = [label for label in labels if replica.holds(slot, label)]
        return label

    return {None if why else label_in(slot) for slot, why in enumerate(eventually(attempt, 10), 1)}


def count_hits(replica, keys):
    """Once the store answers."""

    def answered():
        done = replica.run("lookup", keys)
        return set(done.reasons) <= {None, "absent"} and done

    return sum(eventually(answered, 60).ok)


def evict(store):
    for server in store:
        server.ask("FLUSHALL")


def restart(server):
    server.kill()
    server.start()


# The library, called as a link does. A write has one field, which holds its ticket.


def call(server, *words):
    return server.ask("FCALL", FUNCTION, 0, *words)


def step(server, name, key, ticket=0, *more):
    """The code, the stamp, and the key that has the slices."""
    answer = call(server, name, key, f"{ticket:016x}", *more)
    return answer[0], int(answer[1:17], 16), answer[17:] or key


def complete(server, key, ticket, generation="g"):
    server.ask("HSET", write_key(key, ticket), "slice", ticket)
    return step(server, "put", key, ticket, generation, 1)[0]


def publish(server, key, ticket):
    assert complete(server, key, ticket) == codes.STORED
    assert step(server, "publish", key, ticket)[0] == codes.STAGED


def log_length(server):
    return call(server, "read_log", "", 0)[0]


def is_block(key):
    return key.endswith(b":")


def only_block(store):
    ((server, key),) = [(server, key) for server, key in store.held() if is_block(key)]
    return server, key


# An operator's.


def name(server):
    return server.ask("CLUSTER", "MYID")


def migrate(source, target, store):
    source.ask("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", *LAST_THIRD, "NODE", name(target))
    eventually(lambda: LAST_THIRD[1] in [last for _, last, _ in own_slots(target)])
    eventually(lambda: len({str(primaries(server)) for server in store}) == 1)


def primaries(server):
    return [(first, last, owner[2]) for first, last, owner, *_ in server.ask("CLUSTER", "SLOTS")]


def own_slots(server):
    return [each for each in primaries(server) if each[2] == name(server)]


def remove(leaving, others):
    """As `valkey-cli --cluster del-node` does."""
    for server in others:
        server.ask("CLUSTER", "FORGET", name(leaving))
    leaving.ask("CLUSTER", "RESET", "SOFT")


def fail(silent, others):
    for server in silent:
        server.pause()
    for server in others:
        eventually(lambda s=server: s.ask("CLUSTER", "NODES").count(b",fail ") == len(silent))


def wait_until_well(store):
    for server in store:
        eventually(lambda s=server: b"fail" not in s.ask("CLUSTER", "NODES"))
        eventually(lambda s=server: b"cluster_state:ok" in s.ask("CLUSTER", "INFO"))


def replicated(replica, primary):
    """Waits until the replica has all that its primary has now."""

    def offset(server):
        return int(server.ask("INFO", "replication").split(b"master_repl_offset:")[1].split()[0])

    eventually(lambda: b"master_link_status:up" in replica.ask("INFO", "replication"))
    time.sleep(0.1)
    goal = offset(primary)
    eventually(lambda: offset(replica) >= goal)
