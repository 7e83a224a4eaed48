"""K927: the manual's ACL rules are enough for every request of the library."""

import re

import pytest
from retention.prompts import Prompt, replica_of

from kvpact.backends.valkey.library import LIBRARY

pytestmark = pytest.mark.valkey


def test_the_manual_lists_every_command_of_the_library(rules):
    called = re.findall(r"call(?:\(|, )'(CLUSTER', '\w+|\w+)'", LIBRARY.decode())
    needed = {"+" + command.lower().replace("', '", "|") for command in called}
    assert {"+hget", "+cluster|nodes"} < needed
    assert needed <= {*rules["server"], *rules["cluster"], "+cluster|getslotmigrations"}


def test_a_match_that_waits_needs_no_other_right(cluster, start, rules):
    (server,) = start()
    server.ask("ACL", "SETUSER", "ranks", "on", ">word", *rules["server"])
    replica = replica_of(cluster, store=f"valkey://ranks:word@{server.address}")
    assert Prompt(replica, expire_s=300).match(wait_s=1).leading_hits == 4
