# K36: On lossy links, healthy nodes were taken for sick

**Partly fixed.**

**Found by** the runs at fleet scale. An independent test of the core then gave a case that repeats.

**How it showed.** 8 ranks and 8 nodes share one link of 40 Mbit/s, whose queue overflows. With no fault, about half of the blocks failed as
`node_unhealthy`, in release 0.4 too. With random loss, `kvpact bench` on 3 nodes and 3 replicas of 2 ranks, at 18% of their links for 40 s, was clean at 2%
and 5%. At 10% the rule `taken_for_sick` failed 33 times.

**Cause.** TCP doubles the gap between its tries, so three losses in a row make a connection silent for over 0.8 s.

**Fix.**

- While a replica has slow frames, its ranks tell each other which nodes they hear. A rank then bears its own connection's silence for 1.5 s.
  A node that no rank hears is found as fast as before.
- Sockets have `TCP_THIN_LINEAR_TIMEOUTS`, so a lost request or answer is sent again every 0.2 s.

| | Before | After |
|---|---|---|
| 40 Mbit/s: runs in which all 16 blocks were stored and hit | 0 of 3 | 0 of 3 |
| 100 Mbit/s, 8 slices of 2 MiB: the same | 0 of 2 | 2 of 3 |
| 10% loss: violations of `taken_for_sick` | 33 (one run) | 0, 2 and 15 |

**Tried.** Bearing it for 4.8 s made 6 of 8 runs at 40 Mbit/s whole. But an independent test then cut one rank off from a node, and its completions took
as long, against promise 3. With that wait, `TCP_RTO_MAX_MS` at 1 s gave 9 of 10, which is no clear gain. It also makes the kernel give a cut connection up far sooner.

**Still open.** An overflowing queue can leave a connection silent for over 5 s. A cut one looks the same, and must end within 2 s. A second connection
could tell them apart, if a transfer could go on there. That has not been tried.

**A test was weakened, and is back.** When the wait was cut to 1.5 s, the test's stall was cut from 2 s to 1.03 s. The form with 2 s stands beside it
again. It failed 3 runs of 3, and is expected to fail. For those 2 s it differs from the test of a cut only in the size of its slices, and that
one must have failed by then.

**Test.** `tests/faults/test_lost_packets.py`. `tests/known_bugs/test_under_load.py` has the run with 10% loss, which is expected to fail.

**Cost.** While frames are slower than 3.2 MB/s, a cut between one rank and one node fails its operations after 1.5 s, not 0.8 s.

## In release 0.10

Links to nodes repeat a lost packet after 50 ms, from Linux 6.15 on. Three runs with 10% loss then had no failure at all ([figures](../slow-nodes.md)).
Older kernels are as before, and so is a connection that is silent for 2 s.

## In release 0.11

- The test with 2% loss passed. In its place, 8 executors and 8 nodes share one link of 40 Mbit/s. That failed 2 runs of 2, with 126 and 123 violations. One run at 2,000 Mbit/s had none.
- The test with 10% loss now refuses `TCP_RTO_MIN_US`, as older kernels do, and has 6 executors, 6 nodes and packets of 1,500 bytes. It failed 2 runs of 2, with 43 and 30 violations.
  With packets of 9,000 bytes it failed 2 of 3.

## One silent connection

In a traced run at 40 Mbit/s, every node that fell sick did so for one silent stripe, while it answered the same executor on its first connection.
Now a node that this executor and a peer both hear is not blamed: its batches fail, and its links are opened anew. The test is in `tests/faults/test_lost_packets.py`.

| Violations of `taken_for_sick`, in single runs | 40 Mbit/s | 4 Mbit/s |
|---|---|---|
| Before | 90, 126 | 35, 22 |
| With a prototype of that rule | 13, 13 | 8 |
| Tried: the batches go again on a new connection | 2 | 0 |

No run stored a block, and the last ended hardly any call. It was not kept, since a call over a cut would then outlast promise 3's 2 s.
Left to try: fewer connections that send at once on such a link, so that its queue does not overflow.
