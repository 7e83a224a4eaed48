# K39: A recovering node gets more than its share

**Partly fixed.** Four causes are gone. Whether one is that of the recorded 1.9 times is not known.

**Found by** the project's own notes, and by the simulated flapping node, which got 1.44 times its usual messages.

**Cause.** A node that was paused in the middle of a frame took the delay for a queue on its link. Every transfer then
needed a turn, which costs two more messages, just when the node had a backlog.

**Fix.** A frame during which the node itself was paused says nothing of the link. That run now peaks at 1.03.

**Test.** `tests/simulated/test_load.py`, the flapping node.

**Cost.** None.

## Three more causes

- One frame that took 31 ms, in the node's own backlog, was taken for a queue just the same. Now a short delay counts only if a later frame
  meets one too. Seed 1 of 24 replicas fell from 1.66 to 1.20 by that.
- Each rank's read that waited for a verdict had an echo sent to each of the writer's ranks: 64 for one reload. They now share 8.
- Seed 17 peaked at 1.83, nearly all of it requests for turns. One frame had waited 0.34 s in the node's backlog, and a single delay still counted if it
  was that long. Now none counts by itself, and the seed peaks at 1.19. The cost is that a link that slows down is noticed one frame later.

The tests are in `tests/store/test_turns.py` and `tests/simulated/test_verdict_delivery.py`.

**Still open.** Of seeds 0 to 19, four others pass the limit of 1.1 or touch it: 1, 5, 9 and 11 peak at 1.19, 1.15, 1.15 and 1.10. No block is sent twice. The excess is holds and
echoes, for the writes that wait in the node's backlog. Both keep promise 2, so neither was cut further.

Since every rank sends the verdict (K10), a node gets eight where it got one. With the capacity that the simulated node had before, 1,980
frames a second, it is offered 2,400 with no fault at all. That run peaks at 1.12 (1.18 before), and stays as a test that is expected to fail.

## A claim on every new link

With one executor for all ranks, seed 0 peaked at 1.105, just after a restart of 0.3 s. That second had 166 transfers, 16 new connections and 13 claims,
against a usual 176 messages. A new link learned only from its first answer that it may send slices without a turn, so its first offload took two requests.
The node's greeting now says so. With one executor, seeds 0 to 11 peak at 1.05 to 1.09, and seed 0 at 1.076, before its first fault.
With an executor for each rank, only seeds 0 to 4 were run again. Seed 1 still fails, and the others pass.

## In release 0.10

[A restart with 14,904 links](../many-links.md) brings three times the usual messages, since each rank's first request needs a handshake.

## Echoes in a backlog

In the busiest second of seed 0 with the lesser capacity, the node got 1,644 messages against a usual 1,420: 1,431 transfers, 144 echoes, 55 dials and 14 holds. So no transfer is repeated.
**Tried:** a node that has unread input sends its echoes 0.3 s later, since the verdict is likely in that input. The peak fell from 1.16 to 1.12, with 80 echoes and 53 holds.
It was not kept: that is still over the limit, and a read could then wait for 1.25 s of its 1.3.
