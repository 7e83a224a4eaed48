"""Provokes etcd's issue 20418 on three local members, with the `etcd` on PATH.

Each trial deposes a paused leader, writes through its successor, wakes it, and asks it at once: by
a plain read, by a transaction that only reads, or by kvpact's snapshot. Every value that lacks
the write is stale.

A follower's read is first made to time out, so that it sends the same ReadIndex request twice.
The repeat, and the follower's answer to the heartbeat for the first, reach the old leader only
after our reads. It takes that old answer for a quorum, and lets all earlier reads go.
With `--pause-only`, no message is held back, and busy readers on the followers must do the same.
"""

import argparse
import random
import re
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from math import inf
from queue import SimpleQueue

from kvpact.harness.cluster import LocalStore
from kvpact.membership.client import Client, EtcdError, Range, Transacted
from kvpact.membership.etcd import Etcd
from kvpact.membership.location import parse_location
from kvpact.membership.registry import OPENED, Change
from kvpact.wire.address import split_address

KEY = {"key": f"/kvpact/s/{OPENED}".encode()}


class Links:
    """Carries the members' traffic, and can hold back what one sends to another."""

    def __init__(self):
        self.held_since = {}  # by the ids of sender and receiver

    def relay(self, front, behind, member):
        listener = socket.create_server(split_address(front))

        def accept():
            while True:
                spawn(self._connect, listener.accept()[0], behind, member)

        spawn(accept)

    def hold(self, sender, receiver):
        self.held_since[sender.id, receiver.id] = time.monotonic()

    def _connect(self, near, behind, member):
        with suppress(OSError):
            named = re.search(rb"X-Server-From: (\w+)", near.recv(4096, socket.MSG_PEEK))
            far, caller = socket.create_connection(split_address(behind)), 0
            if named:
                caller = int(named[1], 16)
            spawn(self._carry, near, far, lambda: (caller, member.id))
            spawn(self._carry, far, near, lambda: (member.id, caller))

    def _carry(self, source, sink, link):
        queue = SimpleQueue()

        def deliver():
            with sink, suppress(OSError):
                for sent_s, data in iter(queue.get, None):
                    while sent_s >= self.held_since.get(link(), inf):
                        time.sleep(0.002)
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        spawn(deliver)
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                queue.put((time.monotonic(), data))
        queue.put(None)


def spawn(action, *args):
    threading.Thread(target=action, args=args, daemon=True).start()


def client(member):
    return Client(parse_location(f"etcd://{member.address}/s"))


def store(member):
    return Etcd(client(member), "s", time.monotonic)


def plain_read(member):
    return int(client(member).call("kv/range", KEY, Range).kvs[0].value)


def reading_transaction(member):
    reply = client(member).call("kv/txn", {"success": [{"request_range": KEY}]}, Transacted)
    return int(reply.responses[0].response_range.kvs[0].value)


def snapshot(member):
    return store(member).snapshot().opened


READS = (plain_read, reading_transaction, snapshot)


def attempt(action, *args):
    with suppress(EtcdError):
        return action(*args)


def write(member, value):
    while not attempt(store(member).commit, Change(put={OPENED: b"%d" % value})):
        time.sleep(0.02)


def by_role(members):
    """The leader first."""
    for member in members:
        status = client(member).call("maintenance/status", {}, dict)
        member.id = int(status["header"]["member_id"])
    return sorted(members, key=lambda member: member.id != int(status["leader"]))


def wait_for_new_leader(old, follower):
    while int(client(follower).call("maintenance/status", {}, dict).get("leader", 0)) in (
        0,
        old.id,
    ):
        time.sleep(0.02)


def aimed(links, pool, members, read, value):
    leader, slow, other = members
    links.hold(leader, slow)
    spawn(attempt, plain_read, slow)  # the leader confirms this with `other` alone
    time.sleep(0.1)
    links.hold(slow, leader)
    time.sleep(0.5)  # `slow` repeats its request
    del links.held_since[leader.id, slow.id]  # and now answers the heartbeat
    time.sleep(0.1)
    leader.pause()
    links.hold(other, leader)
    paused_s = time.monotonic()
    wait_for_new_leader(leader, other)
    write(other, value)
    leader.resume()
    time.sleep(0.05)
    answer = pool.submit(attempt, read, leader)
    time.sleep(0.1)
    links.held_since[slow.id, leader.id] = paused_s  # what it sent before the pause arrives
    time.sleep(0.1)
    links.held_since.clear()
    return answer.result()


def pause_only(links, pool, members, read, value):
    leader, *followers = members
    reading = True

    def keep_reading(member):
        while reading:
            attempt(plain_read, member)

    for follower in followers:
        spawn(keep_reading, follower)
    time.sleep(random.uniform(0.05, 0.1))
    leader.pause()
    wait_for_new_leader(leader, followers[0])
    write(followers[0], value)
    answer = pool.submit(attempt, read, leader)
    time.sleep(0.05)
    leader.resume()
    reading = False
    return answer.result()


def start_members(local, links):
    clients, fronts, behinds = ([local.address() for _ in range(3)] for _ in range(3))
    members = list(local.add_etcd(clients, peers=fronts).members.values())
    for member, address, front, behind in zip(members, clients, fronts, behinds, strict=True):
        member.address, member.id = address, 0
        listen = member.command.index(f"--listen-peer-urls=http://{front}")
        member.command[listen] = f"--listen-peer-urls=http://{behind}"
        links.relay(front, behind, member)
        member.start()
    return members


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=10, help="for each kind of read")
    parser.add_argument("--pause-only", action="store_true")
    arguments = parser.parse_args()
    trial, links = pause_only if arguments.pause_only else aimed, Links()
    counts = {read: Counter() for read in READS}
    with LocalStore() as local, ThreadPoolExecutor() as pool:
        members = start_members(local, links)
        for value, read in enumerate(READS * arguments.trials, 1):
            for member in members:  # so that each has caught up
                write(member, value - 1)
            answer = trial(links, pool, by_role(members), read, value)
            counts[read][{None: "error", value: "current"}.get(answer, "stale")] += 1
    for read, count in counts.items():
        print(read.__name__, dict(count))


if __name__ == "__main__":
    main()
