# K782: a joining node gets its share before it can serve
State: Fixed

Found by the simulation of membership. Its links were slow, so ranks were refused, took it for sick, and missed blocks that it had been handed.

**Cause.** It registered at once, and caught up with its peers' logs afterwards.

**Fix.** A node that has no share registers only once it has caught up.

**Test.** tests/membership/test_absent_nodes.py.

**Cost.** A join begins up to 2 s later if no peer answers.
