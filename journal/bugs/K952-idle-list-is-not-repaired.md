# K952: a list that no replica uses is not repaired once another list has been used

State: Fixed

An independent test of the fix of [K942](K942-node-that-has-left-is-refilled.md) found it, and that fix causes it. A store on `a,b` was idle, and a replica of `a,c` ran for a second.
`b` came back empty and was not refilled, while `kvpact status` said `ok`. Then `a` was lost, and 50 of 50 prompts with two copies missed.

**Cause.** `a` takes `b` to have left, until a replica of `a,b` calls again.

**Why the fix stays.** To `a`, this run is the same as K942's, where `c` has replaced `b` and the operator has emptied `b`. There a refill leads to erased blocks being served, and here the lack of one to a miss.

**Left to try.** An erasure with `--gone` could be refused while a node that it gives up answers and has blocks. Repair could then go on. That was not built.

**Test.** `tests/tenants/test_changed_lists.py::test_an_idle_store_is_repaired_after_a_visit_by_another_list`, expected to fail.

With 20 nodes it also showed under a replica that was running but idle, since that closes its idle links.

## How it ended

K942's fix is deleted. A refilled node [hides the erased blocks](../foreign-bans.md), so repair need not guess which list is alive. A node that restarts goes on repairing every list that was not given up.
The test passes, with and without such a restart.
