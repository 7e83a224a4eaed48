"""Strangers and confused peers, at a real executor."""

import contextlib
import os
import random
import socket
import sys

import psutil
import pytest
from cluster import NAMESPACE, eventually
from msgspec import msgpack, structs
from nonsense import INTEGERS, Nonsense, mangle
from raw import RawLink, encode_frame

from kvpact.agreement.member import epoch_id
from kvpact.agreement.messages import NO_BALLOT, SERIES, Offer, Pairing, Phase, Status
from kvpact.executor.replica.peers import PURPOSE, Greeting, PeerMessage, Served
from kvpact.net.address import split_address
from kvpact.net.proofs import Challenge, Hello, Proof, prove


def own_greeting(replica, rank):
    """Any caller that knows the secret is told a rank's greeting."""
    with RawLink(replica.addresses[rank]) as link:
        return msgpack.decode(link.shake_hands(PURPOSE).greeting, type=Greeting)


def still_works(replica):
    eventually(lambda: all(replica.run("offload", [os.urandom(8)], [0]).ok))
    return [executor.stats().executor_restarts for executor in replica.ranks] == [0, 0]


def test_garbage_and_odd_greetings_do_not_disturb_a_replica(cluster):
    replica, rng = cluster.replica(2), random.Random(0)
    real, epoch = own_greeting(replica, 0), replica.ranks[0].stats().epoch
    assert real.namespace == NAMESPACE.fields()
    greetings = Nonsense(
        rng,
        Greeting,
        namespace=lambda: real.namespace,
        store=lambda: real.store,
        ranks=lambda: ["x", "y"],
        served=lambda: [Served(rng.randrange(3), rng.choice(INTEGERS), rng.choice(INTEGERS), b"")],
    )
    for _ in range(300):
        greeting = greetings.message()
        with RawLink(rng.choice(replica.addresses)) as link, contextlib.suppress(ConnectionError):
            if rng.random() < 0.7:
                link.shake_hands(PURPOSE, greeting=rng.choice([greeting, mangle(rng, greeting)]))
            link.send_last(mangle(rng, encode_frame(greeting)))
    assert still_works(replica) and replica.ranks[0].stats().epoch == epoch


@pytest.mark.parametrize("proven", [False, True])
def test_idle_connections_leave_an_executor_its_descriptors(cluster, proven, tmp_path, monkeypatch):
    cluster.node()
    python = tmp_path / "python"  # lowers the hard limit, since an executor raises the soft one
    python.write_text(f'#!/bin/sh\nulimit -n 256\nexec {sys.executable} "$@"\n')
    python.chmod(0o755)
    monkeypatch.setattr(sys, "executable", str(python))
    replica = cluster.replica(2)
    with contextlib.ExitStack() as stack:
        for _ in range(400):
            link = stack.enter_context(RawLink(replica.addresses[0]))
            if proven:
                link.shake_hands(PURPOSE)
        own_greeting(replica, 0)
        executor = psutil.Process(replica.ranks[0].stats().executor_pid)
        assert executor.num_fds() < executor.rlimit(psutil.RLIMIT_NOFILE)[0] // 2 == 128
        assert still_works(replica)


def answer_call(listener, greeting):
    link = RawLink(listener.accept()[0])
    hello, challenge = link.receive(Hello), Challenge(bytes(16))
    link.send(challenge)
    link.receive(Proof)
    link.send(prove([b""], "listener", hello, challenge, greeting))
    return link


def next_status(link, phase):
    while not (isinstance(status := link.receive(PeerMessage), Status) and status.phase is phase):
        pass
    return status


def form_epoch(link, fake, real):
    """Play the other rank of two until an epoch runs, and return its roster."""
    ticket, seen = (fake.incarnation, 0), (fake.incarnation + real.incarnation) % 2**63
    # A new process speaks first. Until it has, its peer does not know that the last one is gone.
    link.send(Status(Phase.SETTLED, (), ticket, seen, NO_BALLOT))
    if fake.rank:
        return next_status(link, Phase.RUNNING).roster
    theirs = next_status(link, Phase.SETTLED).ticket
    link.send(Status(Phase.RUNNING, (ticket, theirs), ticket, seen, NO_BALLOT))
    return (ticket, theirs)


@pytest.mark.parametrize(
    "victim", [0, pytest.param(1, marks=pytest.mark.slow)], ids=["leader", "follower"]
)
def test_a_peer_that_talks_nonsense_never_stops_an_executor(cluster, victim, rounds=40):
    replica, rng = cluster.replica(2), random.Random(victim)
    executor, real = replica.ranks[victim], own_greeting(replica, victim)
    gone = own_greeting(replica, 1 - victim)  # the fakes pass for its successors
    replica.ranks[1 - victim].close()
    roster, op_id = (), 0
    messages = Nonsense(
        rng,
        PeerMessage,
        epoch=lambda: epoch_id(roster),
        roster=lambda: roster,
        operation=lambda: rng.choice([(0, op_id), (0, op_id), (7, 1), (5, rng.randrange(3))]),
        codes=lambda: bytes(rng.choices([2, 3, 4, 17], k=rng.randint(1, 3))),
        offers=lambda: [Offer(rng.randrange(3), b"", handle=rng.choice([5, None]))],
        pairings=lambda: [Pairing((rng.choice([5, 7]), 1), [None, rng.randrange(1 << 14)])],
        seen=lambda: [op_id] * SERIES,
        floors=lambda: [0] * SERIES,
        start=lambda: 0,
        member=lambda: rng.randrange(2),
        node=lambda: cluster.store,
    )
    with socket.create_server(split_address(replica.addresses[1 - victim])) as listener:
        listener.settimeout(20)
        for _ in range(rounds):
            fake = structs.replace(gone, incarnation=rng.getrandbits(60) + 1)
            if victim:
                link = answer_call(listener, msgpack.encode(fake))
            else:
                link = RawLink(replica.addresses[0])
                link.shake_hands(PURPOSE, greeting=msgpack.encode(fake))
            with link, contextlib.suppress(ConnectionError):
                roster = form_epoch(link, fake, real)
                eventually(lambda: executor.stats().epoch == epoch_id(roster))  # noqa: B023
                op_id = next(replica.ids)
                executor.offload(op_id, [b"a", b"new %d" % op_id], [0, 0], if_absent=True)
                executor.lookup(None, [b"a"], label=op_id)
                batch = [messages.message() for _ in range(30)]
                rng.shuffle(batch)
                batch.sort(key=lambda message: message[1] not in (1, 2))  # before any seal
                link.send_last(b"".join(map(encode_frame, [*batch, mangle(rng, batch[0])])))
            assert all(len(done.verdicts) == len(done.keys) for done in executor.poll())
            assert executor.stats().executor_restarts == 0
    assert op_id > rounds // 2, "too few rounds got as far as the nonsense"
    replica.ranks[1 - victim] = replica.open_rank(1 - victim)
    assert still_works(replica)
