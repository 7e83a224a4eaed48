# K930: on Valkey, an old erasure takes newer blocks

State: Open

An independent test of the connectors found it, in two runs of two. After the server had restarted empty, a machine that remembered an old erasure erased newer blocks. It is K701 on Valkey.

**Cause.** `tenancy_of` in `blocks.lua` gives those blocks era 0.

**Fix.** None was tried.

**Test.** None.
