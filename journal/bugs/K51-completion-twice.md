# K51: a switch and a waiting thread both got one completion

**Found by** an independent test of the client. Both freed its slots.

**Cause.** The switch took the calls that threads were waiting for, and `result()` returned them all the same.

**Fix.** A switch or `close()` leaves those to their threads. Old hits are the exception: the switch returns them, and
`result()` raises. A `result()` that begins only after the switch has taken its completion must still answer, for
schedulers in lock step, so it names no slots.

**Test.** `tests/client/test_switches.py`.

**Cost.** A program that ignores what a switch returns, and frees the `slots` of later results, must free what the
switch returns instead.

The first script can still fail, about once in 200 switches. It counts a `result()` that begins after the switch
has returned that completion. Such a result now names no slots, so none is freed twice.
