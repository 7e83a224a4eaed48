# K377: In rare seeds, an offload that no fault touches fails behind its rivals

**Open.** Found by the simulation.

**How it shows.** Of 30,000 seeds from 400,000 at a01c66e, seeds 418818, 424545 and 429434 failed an offload as
`rival_write`, and 405172 as `peer_late`. Seeds 405172 and 429434 still fail at 560dc57.

**Cause, as far as it is known.** Only seed 429434 was read. The offload waits for a healthy rival's complete write,
and gives up once that has stood still for 1.3 s. The rival seems to wait, for another of its keys, on a write whose
rank has died. The check excuses such chains only where it sees the middle write as complete. It was not widened.

Those seeds tell other stories since the simulation's workloads changed. With three replicas whose ranks are often late, and a node of three blocks,
5 of 500 seeds fail an offload as `rival_write`. In 0.10 that is 1 of about 800.

Two of 1,500 seeds with shared executors failed so too, and were only partly read. In seed 20364 at b7a20fa, offloads on a full node of 30 blocks
stand still together for about a second. In seed 30824 at 487dd13, one fails at once, soon after its node was frozen and its address led elsewhere.

**Tried.**

| Rule | Result |
|---|---|
| Wait until the chain of rivals has stood still for 1.3 s | Built. The case passes, but two tests in `tests/simulated/test_rivals.py` fail, in which a line that keeps moving must not hold a call up |
| Write beside a healthy rival once patience ends | Not built. Two racing offloads would both end as `stored`, against the manual |
| An offload that others wait for overtakes a late rank's claim sooner | Not built. The two could then each complete a write that the other waits for |

Left to try: pass a waiter's remaining patience on to its rival. [K526](K526-rivals-with-two-copies.md) and [K888](K888-waiter-behind-several-long-rivals.md) were two other causes, and are fixed. The rates above are from before that.

**Test.** `tests/known_bugs/test_by_design.py`, expected to fail. It stages one such chain. An offload waits a second for
the claim of a replica whose rank is late. On its next node it meets a healthy rival's complete write. That rival has only
begun to wait for another such claim, so the offload's patience ends first. The case fails in 199 seeds of 200.

Seed 23648 failed so again at 098d435e, on four nodes of 30 blocks, after 1.8 s of waiting behind several rivals. It passed again two commits later, which only shifted its story.
