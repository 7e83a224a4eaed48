"""A host's link to a switch: one rate and one queue for all its connections, first in, first out.

TCP keeps such a queue full while any connection has more to send. So a short message on another
connection waits for the whole buffer, unless the senders hold their slices back by themselves.
Connections that find it full take turns, and lose no packet: congestion control here is perfect.
"""

PACKET_BYTES = 1500  # so little always finds room
BURST_S = 0.002  # of the link, that one connection sends at a time


class Port:
    """One direction of such a link."""

    def __init__(self, clock, bytes_per_s, buffer_s):
        self.bytes_per_s = bytes_per_s
        self._clock = clock
        self._buffer_s = buffer_s
        self._empty_s = 0.0  # when the last byte in the queue leaves
        self._line = {}  # the links that wait for room, and all the ports on the way of each

    @staticmethod
    def send(link, ports):
        """Send what the link has ready through these ports, now or when they have room."""
        while count := link.ready_bytes:
            if any(link in port._line for port in ports):
                return
            full = [port for port in ports if port._line or port._is_full()]
            if full and count > PACKET_BYTES:
                # In one line only: sent from one to the other, it might never get through both.
                max(full, key=Port._wait_s)._wait(link, ports)
                return
            Port._burst(link, ports)

    @staticmethod
    def _burst(link, ports):
        slowest = min(port.bytes_per_s for port in ports)
        count = min(link.ready_bytes, max(int(slowest * BURST_S), PACKET_BYTES))
        link.depart(count, max(port._enqueue(count) for port in ports))

    def _enqueue(self, count):
        """Returns how long these bytes take to get through."""
        now = self._clock.now
        self._empty_s = max(self._empty_s, now) + count / self.bytes_per_s
        return self._empty_s - now

    def _is_full(self):
        return self._empty_s - self._buffer_s > self._clock.now

    def _wait_s(self):
        return self._empty_s - self._buffer_s + len(self._line) * BURST_S

    def _wait(self, link, ports):
        if not self._line:
            self._call_next()
        self._line[link] = ports

    def _call_next(self):
        self._clock.at(max(self._empty_s - self._buffer_s, self._clock.now), self._next)

    def _next(self):
        link = next(iter(self._line))
        ports = self._line.pop(link)
        if self._line:
            self._clock.after(0, self._call_next)  # once this link's burst is in the queue
        if link.ready_bytes:
            Port._burst(link, ports)
            Port.send(link, ports)
