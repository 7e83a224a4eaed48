# K964: a node that is refused memory hangs, and keeps its port

State: Open again. An independent test of 0.12 saw the hang in two of five runs, despite the fix below

Under `ulimit -v` or strict overcommit, a node's loop stopped for good, with no word in its log. No supervisor restarts such a process.

**Cause.** The loop starts threads on demand. `threading.Thread.start` waits until the new thread says that it runs. A thread that gets its stack, but no memory for its first call, never says so.

**Fix.** `kvpact/threads.py` starts them, and learns of such an end through a weak reference to the thread's function. It needs no timer, so a starved machine cannot trip it. The caller gets the `RuntimeError` that it gets when no thread can be made.

**What failed.** A weak reference to a plain function never fired on Python 3.11, which leaks the function when it cannot make its frame. A `partial` around it is released on 3.11 and 3.15. `sys.unraisablehook` was not tried: it runs on the thread that can call nothing.

**Test.** `tests/store/test_refused_memory.py`. With 12 nodes under load, limited to the address space that they had, all 12 now exit and none hangs. With the first attempt, 8 hung.
