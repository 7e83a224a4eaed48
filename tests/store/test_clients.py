"""The bound on what all of a node's clients hold together."""

from kvpact.node.serve.clients import MAX_BACKLOG_BYTES, Clients


class Session:
    """Also its own link."""

    def __init__(self, clients, held_bytes):
        self.link, self.closed, self.asked_s = self, False, 0.0
        self._clients, self._held_bytes = clients, held_bytes
        clients.add(self)
        clients.charge(self)

    def backlog_bytes(self):
        return self._held_bytes

    def flush(self):
        pass

    def close(self, cause):
        self.closed = True
        self._clients.remove(self)


def test_those_that_hold_most_are_closed_once_all_together_pass_the_bound():
    clients = Clients()
    reader = Session(clients, 1000)
    hoarders = [Session(clients, MAX_BACKLOG_BYTES // 10) for _ in range(9)]
    assert len(clients) == 10
    hoarders.append(Session(clients, MAX_BACKLOG_BYTES // 5))
    assert hoarders[-1].closed and not reader.closed
    assert sum(session.backlog_bytes() for session in clients) <= MAX_BACKLOG_BYTES
