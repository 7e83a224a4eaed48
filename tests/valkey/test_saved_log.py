"""K903: a server's log takes few libraries, however it was saved, and loses nothing by that."""

from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import pytest

from kvpact.backends.valkey import log
from kvpact.backends.valkey.library import FUNCTION, LIBRARY
from kvpact.backends.valkey.location import parse_location
from kvpact.backends.valkey.server import Server
from kvpact.protocol.revocations import withdrawal
from tests.valkey.steps import log_length, restart

pytestmark = pytest.mark.valkey


def link_to(server):
    return Server(parse_location(f"valkey://{server.address}"), server.address)


def libraries(server):
    return [each[1] for each in server.ask("FUNCTION", "LIST", "LIBRARYNAME", "kvpact_log_*")]


def save_one_by_one(server, numbers):
    entries = [withdrawal(number, 1) for number in numbers]
    with link_to(server) as link:
        for entry in entries:
            log.bring(link, [entry])
            log.save(link)
    return entries


def test_entries_that_many_executors_save_one_by_one_end_up_in_few_libraries(start):
    (server,) = start()
    server.connect()
    with ThreadPoolExecutor(4) as pool:
        entries = {*chain(*pool.map(lambda n: save_one_by_one(server, range(n, 600, 4)), range(4)))}
    server.connect()
    assert len(libraries(server)) < 64
    server.ask("SAVE")
    restart(server)
    server.connect()
    with link_to(server) as link:
        assert set(log.saved(link)) == entries and log_length(server) == len(entries)


def test_the_libraries_of_an_earlier_release_are_read_and_merged(start):
    (server,), entries = start(), [withdrawal(number, 1) for number in range(200)]
    with link_to(server) as link:
        for number, entry in enumerate(entries):
            link.load_mark(b"kvpact_log_%032x" % number, entry.hex().encode())
        server.connect()
        assert sorted(log.saved(link)) == sorted(entries)
    assert (len(libraries(server)), log_length(server)) == (1, len(entries))


def test_a_user_who_may_not_delete_libraries_saves_each_entry_once(start):
    (server,) = start()
    server.ask("ACL", "SETUSER", "default", "-function|delete")
    server.connect()
    assert len(save_one_by_one(server, range(80))) == len(libraries(server))


def test_every_release_gets_an_entry_that_left_the_number_of_libraries_as_it_was(start):
    """As when another primary has saved and merged it, while this server was its replica."""
    (server,), other = start(), b"kvpact_0123456789ab"
    server.ask("FUNCTION", "LOAD", LIBRARY.replace(FUNCTION, other))
    server.connect()
    entries = [*save_one_by_one(server, [1]), withdrawal(2, 1)]
    server.connect()
    server.ask("FUNCTION", "DELETE", *libraries(server))
    with link_to(server) as link:
        link.load_mark(b"kvpact_log_0", b"".join(entries).hex().encode())
    server.connect()
    assert log_length(server) == server.ask("FCALL", other, 0, "read_log", "", 0)[0] == 2
