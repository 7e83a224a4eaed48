# K120: a node at its limit of links turned its own check away

**Found by.** An independent test of the store node.

**How it showed.** A node behind a proxy, with as many busy links as it could hold, stopped serving plain keys
after 13 s, and then forgot them.

**Cause.** Its dials of its own address were refused like any newcomer's, and a refusal counts as nobody being
there. For the same reason, another node that was full or starting at that address went unnoticed.

**Fix.** Such a dial has a greeting of its own. Every node answers it, and closes the link at once, so it
takes no place among the clients.

**Test.** `tests/faults/test_terms.py`.

**Cost.** Part of protocol 5.
