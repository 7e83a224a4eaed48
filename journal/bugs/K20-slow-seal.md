# K20: on slow links, ranks kept each other from sealing an epoch

**Found by** the project's own measurements, and shown on real ranks by an independent test: 64 ranks at 100 ms a hop
formed no new epoch in 40 s.

**Cause.** Every rank proposed again on its own timer, within 1.5 s at most. A ballot needs four hops undisturbed.

**Fix.** A rank that has already tried twice holds back for up to a second whenever it promises or accepts a ballot.
Quick links never get that far, so their timing is as it was. Holding back from the start would let one slow rank
delay a quick majority.

| Simulated: seconds to a new epoch after the leader's pause | Before | After |
|---|---|---|
| 3 ranks, 0.3 s a hop, 150 seeds: median, longest | 9.6, 28.1 | 4.1, 4.3 |
| 8 ranks, 0.2 s a hop, 30 seeds | 5.4, 10.3 | 2.7, 2.9 |

**Test.** `tests/simulated/test_slow_seals.py`.

**Cost.** After two failed attempts, a third may come up to a second later.
