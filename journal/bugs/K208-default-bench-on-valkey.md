# K208: on Valkey and few cores, the default bench broke promises 3 and 7

**Found by** work on the Valkey backend.

**How it showed.** That load is several times what three or four cores carry. With faults it gave 80 to 126 violations,
and 6 to 16 without.

**Cause.** There are two. For promise 7, Valkey evicted staged writes, since a server holds only 64 such blocks. The
next hold found one gone, and all the offload's blocks on that server failed as `node_unhealthy`. For promise 3,
offloads queue for over 2 s under that load, and any fault meanwhile makes them late. kvpact's own nodes showed 57 of
those in the same run.

**Fix.** Only the evicted write fails, as `incomplete_write`. Promise 7 was then kept with and without faults, and all
promises at `--rate 40` (*once* each, on three cores).

**Test.** `tests/valkey/test_blocks.py`.

**Cost.** None was seen.

**What is left.** The late completions under overload, 80 in that run. Valkey grants no turns, so nothing sheds a long
queue. No fix was tried. `tests/known_bugs/test_valkey.py` has a small run that shows it.

Promise 3 lets a call take longer while it is in a live node's queue, but the checker cannot see a queue. So the test does not show whether any of these calls was late for another reason.
Left to try: have the executor shed batches that have queued for a Valkey server as long as a node would let them.
