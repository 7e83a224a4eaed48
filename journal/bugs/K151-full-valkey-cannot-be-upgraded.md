# K151: a full Valkey server with `noeviction` could not be upgraded

**Found by** an independent test of Valkey as the store.

**How it showed.** No replica of the new release became ready, while the old one still read all its blocks.

**Cause.** Valkey refuses `FUNCTION LOAD` while it is over `maxmemory`.

**Fix.** One send raises the limit to 64 MiB over the memory in use, makes the swap, and puts the limit back. The manual
used to ask the operator for the same. Deleting blocks is the loss that `noeviction` forbids, and calling the old
library would bring its wrong answers back. `retire` writes its mark in the same way.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** Other clients can write in that moment. If the link breaks in the middle of the send, the executor tries for a minute to put
the limit back. It stays raised if that fails too.

**What is left.** A user that may not run `CONFIG SET` gets an error that names the ways out.
