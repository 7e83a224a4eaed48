# K403: A link that had died while it was idle failed its next operation

**Found by.** Two seeds of the story `handovers`.

**How it showed.** A node lost power, and was back within 5 s. About 20 s later a reload missed as `node_unhealthy`, though the node was well.

**Cause.** A rank's link to it had been idle all the while, and nothing closed it. A machine that has rebooted usually resets such a link at its next
use, and the rank then dials again. In the simulation it stays silent, as it does behind a firewall that has forgotten it. The rank blamed the node.

**Fix.** A link that has been idle for 10 s and then gives no answer for 0.4 s is replaced, and its requests are repeated. The node's silence
goes on counting, so a dead node is found out no later. Such a link takes no slices before it has answered, since those may not come twice.

**Considered.** Pings on idle links would add a steady load to every rank and node. A reset in the simulation would have hidden the firewall.

**Cost.** The first small offload after 10 s of rest takes one more round trip.

**Test.** `test_a_link_that_has_died_unnoticed_while_idle_is_replaced_in_time` in `tests/transfer/test_routes.py`.
