# K41: a switch that failed left the old generation in use

**Found by** an independent test of the client. A switch with a bad name, or an async one that was cancelled in the
thread pool's queue, left work accepted. The new weights' bytes were then stored under the old name.

**Cause.** Work was refused only once the name had been checked, inside the worker thread.

**Fix.** Asking for a switch is a step of its own that comes first, and `AsyncExecutor` takes it in the call itself.
Switches are numbered, and work is refused until the last one asked for has succeeded. A cancel asks again, so a
switch that goes on in its thread lets no work in, and may be repeated under its name.

**Test.** `tests/client/test_switches.py`.

**Cost.** None.

**A gap, mended.** An independent test cancelled a switch after its thread had ended, and its repeat then raised. A
switch may now be repeated until its caller has seen it succeed.
