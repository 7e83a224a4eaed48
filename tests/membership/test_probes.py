"""What a probe makes of real addresses."""

import socket
import threading

import pytest
from proxy import Proxy

from kvpact.cluster.errands import Errands, Question
from kvpact.cluster.node.member import finding_of
from kvpact.net.loop import Loop
from kvpact.net.pump import Pump
from kvpact.net.tcp import TcpNetwork
from kvpact.protocol.messages import AskMap


def refuses(address):
    loop, answers = Loop(), []

    def probe():
        answers.append((yield Question(address, AskMap(b""))))

    errands = Errands(TcpNetwork(loop, Pump(loop, 1), b""), b"")
    errands.start(probe())
    while errands:
        loop.run_once(0.05)
        errands.turn()
        loop.flush()
    loop.close()
    return finding_of(answers[0]).refused


def test_only_an_address_where_nothing_listens_refuses(cluster):
    node = cluster.node()
    proxy = cluster.enter_context(Proxy(node.address))
    assert not refuses(node.address)
    node.pause()
    assert not refuses(node.address)
    node.kill()
    assert refuses(node.address)
    assert not refuses(proxy.address)
    assert not refuses("no address")


@pytest.mark.parametrize("hangs", [False, True])
def test_a_name_that_leads_nowhere_is_no_refusal(cluster, monkeypatch, hangs):
    released = threading.Event()
    cluster.callback(released.set)

    def look_up(*_, flags, **__):
        if hangs and not flags:
            released.wait()
        raise socket.gaierror(socket.EAI_AGAIN, "try again")

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    assert not refuses("node.test:7400")
