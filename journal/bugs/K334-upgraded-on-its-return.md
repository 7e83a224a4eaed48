# K334: a lone Valkey server that is upgraded only when its address returns served replaced writes

**Found by** an independent test of the Valkey changes.

**How it showed.** 100 of 100 did.

**Cause.** A library before 0.6 kept no term, and the upgrade believed its plain keys.

**Fix.** The swap looks for what tells the two runs apart. Plain keys count if any of these holds:

- The address cannot move: it is the server's own, or the URL says `?fixed-address`.
- The library is 0.6's, and its term goes on. The swap takes the term and its label over.
- The old library took a write within a term. An ACL user cannot sample the keys for this.
- A replica of the earlier release calls during the 12 s that the new one waits. A second swap's calls do not count.

Otherwise they miss, as they would on 0.6 after such a gap. Placed keys always stay.

Not built: a note on the machines that met the other server. Fresh machines would still hit.

**Test.** `tests/valkey/test_terms.py`.

**Cost.** Behind a name or a proxy, an upgrade from before 0.6 loses plain keys if the old fleet has stopped for over
10.8 s, unless the URL says `?fixed-address`. So it does beside a fleet before 0.5 that is wholly idle, or that only matches
prefixes. The server sees the same as if its address had been away. That is [K15](K15-valkey-loses-its-blocks.md)'s loss.

**What is left.** A replica from before 0.6 that never met the other server may reach the returned one first. It serves the
replaced writes itself, and the swap then sees the same as in a rolling upgrade. To miss there would cost every rolling upgrade
its plain keys. It has a test in `tests/known_bugs/test_valkey.py`.

**How it ended.** With [write-once blocks](../valkey-write-once.md) an old plain key is opened only if the old release's own
library would serve it at that moment. It is then one whole `stored` write of its key, which is all that a plain key now promises.
See `tests/valkey/test_upgrade.py`.
