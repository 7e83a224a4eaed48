"""The times of a store in etcd, each with its reason. Their relations are asserted at the end."""

from typing import Final

from kvpact.timing import RECOVERY_S

ROUND_S: Final = 0.4
"""A node reads etcd this often, and shares are evened out no faster."""
HURRIED_ROUND_S: Final = 0.05
"""This often while something is about to change."""
LONGEST_ROUND_S: Final = 2 * ROUND_S
"""Every node has a new map within this time."""
POLL_S: Final = LONGEST_ROUND_S
"""Each editor of a large store asks each member this often."""
UNPOLLED_S: Final = 3.0
"""A member that no editor has polled for so long turns to etcd itself."""
VISIT_S: Final = 3.0
"""It does so within this time, and then at least this often. So does a newcomer."""
VISITOR_TTL_S: Final = 8
"""etcd keeps such a node's keys this long, so that one visit may fail."""
CALL_TIMEOUT_S: Final = 1.0
"""A member of etcd, or another node, that has not answered by then is given up on."""
SLOW_CALL_S: Final = CALL_TIMEOUT_S / 2
"""A member that keeps taking longer leaves too little of a node's key for its round."""
ALIVE_TTL_S: Final = 2
"""etcd keeps a silent node's keys this long, the least that it grants by default."""
ELECTION_S: Final = 5.0
"""etcd has a leader again within this time, if most of its members are up."""
CRASH_S: Final = 5.25
"""A node whose process is gone keeps its ranges this long after its keys, so that a supervisor's
restart changes no map. One that is only silent keeps them for RECOVERY_S."""
RESTART_S: Final = 60
"""A node that stops for a planned restart keeps its ranges this long."""
PATIENCE_S: Final = 2.5 * CALL_TIMEOUT_S
"""A node that starts or stops tries etcd this long, which takes it past two silent members."""
PARTING_S: Final = LONGEST_ROUND_S + 0.2
"""A drained node answers this long after its last map, until every rank has that map too."""

assert LONGEST_ROUND_S < CALL_TIMEOUT_S, "every node has read a new map within a call's time"
assert CALL_TIMEOUT_S < ALIVE_TTL_S - LONGEST_ROUND_S, "a call lost as a break ends evicts no node"
assert ALIVE_TTL_S + CRASH_S + 2 * LONGEST_ROUND_S < RECOVERY_S, "heirs serve in time"
assert UNPOLLED_S + VISIT_S + POLL_S < ALIVE_TTL_S + CRASH_S, "a node that reaches etcd stays"
assert 2 * VISIT_S + CALL_TIMEOUT_S < VISITOR_TTL_S
