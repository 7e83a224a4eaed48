"""The times of a store in etcd, each with its reason. Their relations are asserted at the end."""

from typing import Final

from kvpact.timing import RECOVERY_S, VERDICT_S
from kvpact.wire.store_messages import CLOCK_TOLERANCE

ROUND_S: Final = 0.4
"""A node reads etcd this often, so the map changes no faster either."""
HURRIED_ROUND_S: Final = 0.05
"""This often while something is about to change."""
LONGEST_ROUND_S: Final = 2 * ROUND_S
"""In the largest stores, where etcd could not bear more."""
CALL_TIMEOUT_S: Final = 1.0
"""A member of etcd, or a probed node, that has not answered by then is given up on."""
SLOW_CALL_S: Final = CALL_TIMEOUT_S / 2
"""A member that keeps taking longer leaves too little of a node's key for its round."""
ALIVE_TTL_S: Final = 2
"""etcd keeps a silent node's key this long, the least that it grants by default. A node that has
been out of touch for as long trusts nothing that it saw before."""
LEASE_S: Final = 5.0
"""A node serves plain keys for this long from asking etcd. That rides out an election."""
LEASE_OVER_S: Final = LEASE_S * CLOCK_TOLERANCE
"""A lease has then ended, whichever node's clock measures it."""
PROBATION_S: Final = 5.0
"""An evicted node must stay alive this long to be let back in, so one that flaps stays out."""
RESTART_S: Final = 60.0
"""A node that stops for a planned restart keeps its ranges this much longer."""
LEAVE_S: Final = 2.5 * CALL_TIMEOUT_S
"""It tries this long to say so, which takes it past two silent members of etcd."""
SLOW_S: Final = ALIVE_TTL_S / 5
"""A node whose calls take longer may lose its key within one round."""
ROLL_CALL_S: Final = 2 * RECOVERY_S
"""A roll call waits no longer for a node that keeps turning up and never answers. Two short breaks
in a row fit in it."""
OBJECTION_S: Final = 2 * CALL_TIMEOUT_S + ROUND_S
"""A node that is up has reached an etcd that is back by then, past two silent members."""
PIECE_S: Final = 2.0
"""A giver has this long to send one piece of a handover, which needs a link of 1 Mbit/s."""
SHORTEST_REST_S: Final = 0.01
"""A taker saves its rests up until they are this long, since a timer is not much finer."""
UNSETTLED_S: Final = RECOVERY_S + VERDICT_S
"""A giver waits this long for the verdicts on its last writes, which outlasts a short break."""
SILENT_GIVER_S: Final = RECOVERY_S + 2 * PIECE_S
"""A taker waits this long for a giver that does not answer, which does so too."""

assert LONGEST_ROUND_S < CALL_TIMEOUT_S, "every node has read a new map within a call's time"
assert CALL_TIMEOUT_S < ALIVE_TTL_S - LONGEST_ROUND_S, "a call lost as a break ends evicts no node"
assert LONGEST_ROUND_S + 3 * CALL_TIMEOUT_S < LEASE_S, "two silent members of etcd cost no lease"
assert ALIVE_TTL_S + LEASE_OVER_S + 2 * LONGEST_ROUND_S < RECOVERY_S, "heirs serve in time"
assert PROBATION_S + 4 * (ROUND_S + LONGEST_ROUND_S) < RECOVERY_S, "one that is back gets its share"
assert 3 * CALL_TIMEOUT_S + LEASE_OVER_S + 3 * ROUND_S < RECOVERY_S, "a roll call ends in time"
