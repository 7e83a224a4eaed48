"""The times on the main path, each with its reason. Their relations are asserted at the end."""

from typing import Final

# Among a replica's ranks.

VERDICT_S: Final = 2.0
"""Promise 3: a majority that can talk has its completions this long after a fault."""
PEER_TIMEOUT_S: Final = 1.0
"""How far a rank may lag in making a call, unless `peer_timeout_s=` says otherwise."""
HEARTBEAT_S: Final = 0.15
"""An idle executor speaks this often, to its peers and to its scheduler."""
OVERDUE_S: Final = 2 * HEARTBEAT_S
"""News that is older than this has been held up, and a question may be asked again."""
SUSPECT_S: Final = 1.0
"""A process that is silent for this long is given up on. A busy one is heard from well before."""
GOSSIP_S: Final = 0.6
"""Long enough to hear from every living rank. What one said before that is out of date."""
PROPOSER_STAGGER_S: Final = 0.01
"""Between one rank's attempt to seal an epoch and the next rank's, so that they seldom compete."""

# On the scheduler's side.

STARTING_NODES_S: Final = 5.0
"""For this long after opening, `wait_ready` also waits for nodes that may be starting."""
RETRY_AFTER_S: Final = 0.25
"""What a refusal advises where nothing says how long its cause will last."""

assert OVERDUE_S < GOSSIP_S < SUSPECT_S, "one late heartbeat makes no rank stale or suspect"
assert SUSPECT_S + 64 * PROPOSER_STAGGER_S + OVERDUE_S < VERDICT_S, "any rank can seal in time"
assert 6 * OVERDUE_S < VERDICT_S, "a named call's six hops fit, over links that do not lag"
assert PEER_TIMEOUT_S + 3 * OVERDUE_S < VERDICT_S, "so do the three that tell of a late rank"
