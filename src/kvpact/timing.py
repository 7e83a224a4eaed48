"""The times on the main path, each with its reason. Their relations are asserted at the end."""

from typing import Final

# The promises, and the clocks.

SUBMIT_S: Final = 0.001
"""Promise 4's limit on a submit. An executor that is not rung looks for requests this often."""
VERDICT_S: Final = 2.0
"""Promise 3: a majority that can talk has its completions this long after a fault."""
RECOVERY_S: Final = 10.0
"""Promise 6: offloads are stored again this long after a healing. A shorter break loses nothing."""
TICK_S: Final = 0.025
"""A busy process looks at its timers this often."""
SWEEP_S: Final = 1.0
"""Any process looks this often for what it should forget."""
WIPE_PAUSE_S: Final = 0.001
"""Between two steps in which a node overwrites erased bytes, so that its requests go first."""
EXPIRED_WIPE_S: Final = 2700.0
"""So long after a write's timer has ended, its bytes are overwritten. That leaves a quarter of the
promised hour for the work."""
EXPIRED_GRACE_S: Final = 1800.0
"""A drive overwrites no bytes that have expired more lately, so one whose ring comes round by then
writes nothing for them."""
MAX_STEP_S: Final = 0.25
"""A loop's clock moves no further in one turn, so a process's own pause times nothing out."""

# Among a replica's ranks.

PEER_TIMEOUT_S: Final = 1.0
"""How far a rank may lag in making a call, unless `peer_timeout_s=` says otherwise."""
HEARTBEAT_S: Final = 0.15
"""An idle executor speaks this often, to its peers and to its scheduler."""
NEWS_S: Final = HEARTBEAT_S + 2 * TICK_S
"""A peer's latest news is never older than this, unless it was held up."""
OVERDUE_S: Final = 2 * HEARTBEAT_S
"""An answer that takes longer has been held up, and the question may be asked again."""
SUSPECT_S: Final = 1.0
"""A process that is silent for this long is given up on. A busy one is heard from well before."""
GOSSIP_S: Final = 0.6
"""Long enough to hear from every living rank. What one said before that is out of date."""
PROPOSER_STAGGER_S: Final = 0.01
"""Between one rank's attempt to seal an epoch and the next rank's, so that they seldom compete."""

# On the scheduler's side.

OPENING_S: Final = 6.0
"""Processes that are started or closed together may be this far apart. `wait_ready` waits for such
nodes, and the log does not report such ranks."""
CLOSING_S: Final = 11.5
"""A rank's exit waits this long for the nodes to acknowledge a verdict, to outlast a break."""
COURIER_S: Final = 600.0
"""A verdict outlives its rank by this long: enough for a reboot, and no process stays for ever."""
RETRY_AFTER_S: Final = 0.25
"""What a refusal advises where nothing says how long its cause will last."""

# An operation, and an executor's links to nodes.

STILL_S: Final = 1.3
"""An operation that has got no further for this long is voted on, whatever it waits for."""
LINE_S: Final = 0.01
"""Under overload a request waits this long for a full loop: a fifth of a reload's budget."""
BRIEF_WAIT_S: Final = 0.1
"""After a fault, `stored` waits only this long for the nodes to acknowledge the verdict."""
NODE_SILENCE_S: Final = 0.8
"""A node that owes an answer and says nothing for this long is away. TCP resends twice in it."""
SYNC_WAIT_S: Final = NODE_SILENCE_S - OVERDUE_S
"""A node waits this long for its drives to save a ban or a renewal, and then answers without."""
PEERS_WORD_S: Final = 0.7
"""On a slow link a rank bears that silence this much longer, if its peers hear the node."""
PROBE_GAP_S: Final = 0.6
"""The longest gap between attempts to reach a node that is away. It never grows."""
MAP_LAG_S: Final = 0.5
"""An offload waits this long for a node that turns it away by an earlier map."""
RAMP_S: Final = 3.0
"""A node that is back gets its whole share again over this time."""
IDLE_LINK_S: Final = 120.0
"""An unused link in a large store is then closed. At the peak a rank uses each within 20 s."""
IDLE_STRIPE_S: Final = 25.0
"""A further connection to a node is closed sooner, but outlasts that gap too."""
ADDRESS_CHECK_S: Final = 8.0
"""An executor checks this often that an address of a fixed list still leads where its link does."""
LOG_POLL_S: Final = 2.0
"""A rank asks for new revocations this often, in a store that does not announce them."""
BAN_WAIT_S: Final = LOG_POLL_S + OVERDUE_S
"""A ban there succeeds this long after it is in force. By then a read from before it has ended, or
is older than STILL_S and so asks for bans once more before it ends."""

# Slow nodes.

LATE_S: Final = 0.1
"""Work that takes longer, and far longer than on other nodes, has its node examined."""
TRIAL_S: Final = 0.2
"""A node is slow if its link cannot move a trial's bytes in this time,"""
QUICK_TRIAL_S: Final = TRIAL_S / 4
"""while other nodes need no more than this."""
TRIAL_MEMORY_S: Final = 2.0
"""What a trial or late work has shown is taken to hold for this long."""

# A node's link.

LINK_QUEUE_S: Final = 0.0012
"""Slices in flight beyond a round trip take this long on the link. Questions wait for them."""
LONGEST_QUEUE_S: Final = 0.01
"""If all turns take this much longer than a round trip, fewer are granted, or packets are lost."""
LINK_MEMORY_S: Final = 0.5
"""Its speed and its load are measured over this time."""
SHORT_WAIT_S: Final = 0.5
"""A longer wait for a turn is shed under overload, and avoided where there is a choice."""
ALIKE_WAITS_S: Final = SHORT_WAIT_S / 10
"""Waits that differ by less count as equal, when a match chooses its nodes."""
LONGEST_WAIT_S: Final = 4.0
"""A longer one is always shed. Chance makes no such queue on a link that is 90% used."""

# Writes on a node.

VERDICT_WAIT_S: Final = 0.25
"""A write's ranks send its verdict within this of reporting it. A request waits for that."""
QUIET_S: Final = 0.7
"""An offload that gets further on any node tells all its nodes so within this time."""
DOUBT_S: Final = 3.0
"""A rank votes no on a write that its node has not confirmed for this long."""
ORPHANED_S: Final = 7.0
"""A complete write that nobody has spoken of for this long gives way to others."""
EXPIRY_S: Final = 15.0
"""After this long readers stop waiting for it, and its offload's incomplete writes are dropped."""

# A node's disks.

DRIVE_S: Final = 0.7
"""A request waits this long for a drive. One that ends no read in this time counts as hung."""
COMMIT_S: Final = 1.0
"""Blocks that were written to a drive are synced this long after the first of them."""
DRIVE_REST_S: Final = 3.0
"""A drive that keeps failing is tried again after this long."""

assert VERDICT_WAIT_S + DRIVE_S + OVERDUE_S < STILL_S, "a hung drive costs only its own blocks"
assert STILL_S + 2 * OVERDUE_S < BAN_WAIT_S, "a read that asks for no bans ends before one succeeds"
assert DRIVE_S < NODE_SILENCE_S, "and never makes its node seem silent"
assert HEARTBEAT_S < MAX_STEP_S < OVERDUE_S, "a sleep counts in full, and a pause as no lateness"
assert OVERDUE_S < GOSSIP_S < SUSPECT_S, "one late heartbeat makes no rank stale or suspect"
assert SUSPECT_S + 64 * PROPOSER_STAGGER_S + OVERDUE_S < VERDICT_S, "any rank can seal in time"
assert 10 * HEARTBEAT_S < VERDICT_S, "a named offload's ten hops fit, over links that barely lag"
assert PEER_TIMEOUT_S + 3 * OVERDUE_S < VERDICT_S, "so do the three that tell of a late rank"
assert 4 * HEARTBEAT_S < NODE_SILENCE_S < STILL_S, "a silent node is named before operations end"
assert ADDRESS_CHECK_S + 2 * NODE_SILENCE_S < RECOVERY_S, "a link follows its address in time"
assert MAP_LAG_S + OVERDUE_S < STILL_S, "an offload goes on past a node that lags"
assert STILL_S + 2 * OVERDUE_S < VERDICT_S, "there is time left for the slots and the verdict"
assert NODE_SILENCE_S + PEERS_WORD_S + OVERDUE_S < VERDICT_S, "also on a slow link that is cut"
assert OVERDUE_S + 2 * HEARTBEAT_S < QUIET_S < PEER_TIMEOUT_S, "an offload that moves is not quiet"
assert PEER_TIMEOUT_S + HEARTBEAT_S < STILL_S, "a rival's late rank is waited for"
assert VERDICT_WAIT_S + QUIET_S + OVERDUE_S < STILL_S, "a read outlasts its wait for a verdict"
assert DOUBT_S + RECOVERY_S + PROBE_GAP_S < EXPIRY_S, "a broken link makes no orphan"
assert RECOVERY_S + 2 * PROBE_GAP_S < CLOSING_S, "a verdict gets over a link that has healed"
assert STILL_S + OVERDUE_S + BRIEF_WAIT_S < VERDICT_S, "the nodes' word delays no result too long"
assert VERDICT_S + ORPHANED_S < RECOVERY_S, "a stuck replica keeps no other out for longer"
assert NODE_SILENCE_S + 4 * PROBE_GAP_S + RAMP_S < RECOVERY_S, "a node is in full use in time"
