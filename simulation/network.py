"""The paths between hosts, and how a process gets links over them.

Loss and partitions show as delay, as they do through TCP. A host's name is its address without
the port.
"""

from collections import defaultdict, deque
from functools import partial
from math import inf
from random import Random

from msgspec import msgpack

from kvpact.net.links import OWN_SHORTAGE, Refusal
from simulation.link import Link
from simulation.switch import Port

RETRANSMIT_S = 0.2
HANDSHAKE_TRIPS = 2  # round trips before a caller's greeting leaves
TURN_S = 0.002  # of one link on a pipe
ROUND_S = 0.02  # of all links; so this is about the longest that a short message queues
MIN_TURN_BYTES = 4 << 10
FIRST_DATE_S = 1_800_000_000  # so that no clock which stands still or is set back is before 1970


def address_of(host):
    return f"{host}:7000"


def host_of(address):
    return address.rpartition(":")[0]


class Pipe:
    """Limited bandwidth, on which links take turns."""

    def __init__(self, clock, bytes_per_s):
        self.bytes_per_s = bytes_per_s
        self.lifted = False
        self._clock = clock
        self._line = deque()
        self._members = set()

    def join(self, link):
        if link not in self._members:
            self._members.add(link)
            self._line.append(link)
            if len(self._line) == 1:
                self._serve()

    def _serve(self):
        count = self._line[0].ready_bytes
        if not self.lifted:
            turn_s = min(TURN_S, ROUND_S / len(self._line))
            count = min(count, max(int(self.bytes_per_s * turn_s), MIN_TURN_BYTES))
        self._clock.after(0 if self.lifted else count / self.bytes_per_s, self._served, count)

    def _served(self, count):
        link = self._line.popleft()
        if count := min(count, link.ready_bytes):
            link.depart(count)
        if link.ready_bytes:
            self._line.append(link)
        else:
            self._members.remove(link)
        if self._line:
            self._serve()


class Network:
    def __init__(self, clock, tap, delay_s, backs_off=True):
        """With `backs_off`, a sender tries a cut path again at gaps that double, as TCP does."""
        self.clock = clock
        self.delay_s = delay_s
        self.listeners = {}  # by host
        self.machines = {}  # by a rank's name, the host that it runs on
        self.leads_to = {}  # the hosts whose address has been given to another
        self.uptimes_s = defaultdict(lambda: clock.rng.uniform(10, 1000))  # no two clocks agree
        self.ahead_s = defaultdict(float)  # by host: how wrong its date is
        self.slewed_s = defaultdict(float)  # by host: what NTP has added to its date and uptime
        self.frozen_s = defaultdict(float)  # by host: for how long its clocks have stood still
        self.descriptors = {}  # by host, the most links that its process can dial
        self.spy = None  # is shown each link and frame as it is sent
        self.tap = tap  # is told of each frame as it is sent, and as it is read
        self.path_delays_s = {}  # by source and target, on top of the usual
        self._backs_off = backs_off
        self._cut_until_s = defaultdict(float)
        self._lossy_until_s = defaultdict(float)
        self._lost_shares = {}
        self._slow = defaultdict(lambda: (0.0, 0.0))
        self._troubled_until_s = 0.0
        self._inward, self._outward = {}, {}  # pipes, by host
        self._ports = {}  # inward and outward, by host

    def host(self, name):
        return self.machines.get(name, name)

    def slew(self, host, seconds):
        """All of a slew at once."""
        for by_host in (self.slewed_s, self.uptimes_s, self.ahead_s):
            by_host[host] += seconds

    def cut(self, source, target, seconds):
        """Nothing gets from one host to the other. The way back stays open."""
        path = (self.host(source), self.host(target))
        self._cut_until_s[path] = max(self._cut_until_s[path], self._trouble(seconds))

    def lose(self, name, seconds, share=0.3):
        host = self.host(name)
        self._lost_shares[host] = share
        self._lossy_until_s[host] = max(self._lossy_until_s[host], self._trouble(seconds))

    def slow(self, host, seconds, delay_s):
        self._slow[self.host(host)] = (self._trouble(seconds), delay_s)

    def throttle(self, hosts, bytes_per_s, duplex=True):
        """Put the hosts behind one link. Without `duplex`, both directions share its rate."""
        inward = Pipe(self.clock, bytes_per_s)
        outward = Pipe(self.clock, bytes_per_s) if duplex else inward
        for host in dict.fromkeys(map(self.host, hosts)):
            self.unthrottle(host)
            self._inward[host], self._outward[host] = inward, outward

    def unthrottle(self, host):
        for pipes in (self._inward, self._outward):
            if pipe := pipes.pop(self.host(host), None):
                pipe.lifted = True

    def pipe(self, source, target):
        return self._inward.get(target) or self._outward.get(source)

    def cap(self, hosts, bytes_per_s, buffer_s):
        """The hosts share one link to the switch, with this rate each way. What they say to each
        other does not use it."""
        inward, outward = (Port(self.clock, bytes_per_s, buffer_s) for _ in range(2))
        self._ports |= dict.fromkeys(hosts, (inward, outward))

    def ports(self, source, target):
        near, far = self._ports.get(source), self._ports.get(target)
        if near is far:
            return None
        return [end[way] for end, way in ((near, 1), (far, 0)) if end]

    def arrival_s(self, path, not_before_s=0.0, queued_s=0.0):
        """When what is sent now arrives, behind what arrives at `not_before_s`."""
        now, random = self.clock.now, self.clock.rng.random
        arrival_s = now + queued_s + self.delay_s * random() ** 3
        arrival_s += self.path_delays_s.get(path, 0.0)
        if now < self._troubled_until_s:
            arrival_s += self._hold_up_s(path, not_before_s)
        return max(arrival_s, not_before_s)

    def _hold_up_s(self, path, not_before_s):
        now, held_s = self.clock.now, 0.0
        if (until_s := self._cut_until_s[path]) > max(now, not_before_s):
            held_s = RETRANSMIT_S if self._backs_off else until_s - now
            while self._backs_off and now + held_s < until_s:
                held_s = 2 * held_s + RETRANSMIT_S
        if shares := [self._lost_shares[h] for h in path if now < self._lossy_until_s[h]]:
            wait_s = RETRANSMIT_S
            while self.clock.chance(max(shares)) and wait_s < 1:
                held_s, wait_s = held_s + wait_s, 2 * wait_s
        slow = (self._slow[host] for host in path)
        return held_s + sum(delay_s for until_s, delay_s in slow if now < until_s)

    def _trouble(self, seconds):
        self._troubled_until_s = max(self._troubled_until_s, self.clock.now + seconds)
        return self.clock.now + seconds


class Listener:
    """A listening socket. Callers queue on it while no process accepts."""

    def __init__(self, network, host):
        self.process = self.answer = None  # that accepts, and how
        self.backlog = []
        self._network = network
        self._host = host
        network.listeners[host] = self

    def call(self, dial):
        if self.process and self.process.alive:
            self.answer(dial)
        else:
            self.backlog.append(dial)

    def close(self):
        if self._network.listeners.get(self._host) is self:
            del self._network.listeners[self._host]
        while self.backlog:
            self.backlog.pop().refuse()


class Endpoint:
    """One process's network (`kvpact.net.links.Network`)."""

    def __init__(self, network, process):
        self.network = network
        self.loop = process
        self.rng = Random(network.clock.rng.getrandbits(64))

    def clock(self):
        return self._thawed_s() + self.network.uptimes_s[self.loop.host]

    def raw_clock(self):
        return self.clock() - self.network.slewed_s[self.loop.host]

    def machine(self):
        return self.loop.host.encode()

    def date(self):
        return FIRST_DATE_S + self._thawed_s() + self.network.ahead_s[self.loop.host]

    def _thawed_s(self):
        return self.network.clock.now - self.network.frozen_s[self.loop.host]

    def dial(self, address, purpose, greeting, opened, failed):
        host = host_of(address)
        return _Dial(self, self.network.leads_to.get(host, host), purpose, greeting, opened, failed)

    def accept(self, listener, purpose, admit, opened, addresses=()):
        listener.process, listener.answer = self.loop, partial(self._answer, admit, opened)
        waiting, listener.backlog = listener.backlog, []
        for dial in waiting:
            listener.answer(dial)

    def _answer(self, admit, opened, dial):
        if not dial.over:
            link = Link(self.network, self.loop, dial.purpose)
            link.handler = _Visitor(link, admit, opened)
            dial.connect(link)


class _Visitor:
    def __init__(self, link, admit, opened):
        self._link = link
        self._admit = admit
        self._opened = opened

    def on_frame(self, message, sums, slice_bytes):
        link, greeting = self._link, msgpack.decode(message)
        answer = self._admit(greeting)
        link.send(msgpack.encode(answer))
        if isinstance(answer, Refusal):
            link.flush()
            link.close(answer.reason, reset=False)
        else:
            self._opened(link, greeting)

    def on_close(self, cause):
        pass


class _Dial:
    """The handshake takes its round trips, but proves no secret."""

    is_challenged = False  # only its last step needs the other process to run

    def __init__(self, endpoint, host, purpose, greeting, opened, failed):
        self.started_s = self.heard_s = endpoint.loop.now
        self.purpose = purpose
        self._network, self._process = endpoint.network, endpoint.loop
        self._host = host
        self._path = (self._process.host, self._network.host(host))
        self._greeting = greeting
        self._opened = opened
        self._failed = failed
        self._link = None
        self._abandoned = False
        self._trips = 0
        if len(self._process.links) < self._network.descriptors.get(self._process.host, inf):
            self._go()
        else:
            self._process.post(self.on_close, OWN_SHORTAGE + "too many open files")

    @property
    def over(self):
        return self._abandoned or not self._process.alive

    def abandon(self):
        self._abandoned = True
        if self._link:
            self._link.close("abandoned")

    def refuse(self):
        self._come_back(self._process.post, self.on_close, "connection refused")

    def connect(self, far):
        link = self._link = Link(self._network, self._process, self.purpose)
        link.other, far.other, link.handler = far, link, self
        link.send(msgpack.encode(self._greeting))
        link.flush()

    def on_frame(self, message, sums, slice_bytes):
        answer = msgpack.decode(message, type=bytes | Refusal)
        if isinstance(answer, Refusal):
            self._fail(answer)
        else:
            self._opened(self._link, answer)

    def on_close(self, cause):
        self._fail(Refusal(cause, final=False))

    def _go(self):
        arrival_s = self._network.arrival_s(self._path)
        self._network.clock.at(arrival_s, self._arrive)

    def _come_back(self, *then):
        self._network.clock.at(self._network.arrival_s(self._path[::-1]), *then)

    def _arrive(self):
        if self.over:
            return
        self._trips += 1
        if self._host not in self._network.listeners:
            self.refuse()
        else:
            self._come_back(self._answered)

    def _answered(self):
        self.heard_s = self._process.now
        (self._go if self._trips < HANDSHAKE_TRIPS else self._call)()

    def _call(self):
        if listener := self._network.listeners.get(self._host):
            listener.call(self)
        else:
            self.refuse()

    def _fail(self, refusal):
        if not self._abandoned:
            self.abandon()
            self._failed(refusal)
