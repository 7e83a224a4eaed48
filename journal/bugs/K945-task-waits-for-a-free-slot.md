# K945: a task waits for ever for a slot that is free

State: Fixed

An independent test of the Python API found it. A plain `Executor` and an `AsyncExecutor` shared a pool. Slots were given back during the former's offload, and a task in `slots()` was not woken when that ended.

**Cause.** A slot is free once it is given back and its last claim is released. Only the former, and an `AsyncExecutor`'s own completions, woke anyone.

**Fix.** The pool has the waiters, and every release of a claim wakes them.

**Test.** `tests/client/test_two_lenders.py::test_a_task_waits_for_a_slot_that_was_given_back_during_a_plain_call`. Both cases fail without the fix.

**Cost.** While a task waits for slots, each completion that had some costs one more system call.
