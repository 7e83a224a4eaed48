# K27: In simulated floods goodput falls under 90%

**Open.** No fix has been tried.

**Found by** the simulation: `python -m simulation --scenario flooded --seed 2`, and seed 5.

**How it shows.** Seed 2 stores 79% of the nodes' capacity at three times the load. Release 0.4 stores 78%.

**Cause, as far as it is known.** Little is wasted: the nodes' links carry 60-90%, and 82% on average. This seed also caps the replicas' links, at the same
total as the nodes'. So 90% needs nearly every link on both sides full at once, and each node hands out turns without knowing of the others'.

**At release 0.5 with the fix of K207**, seeds 2, 5, 6 and 7 of the first eight fail: three store 81-88%, and one has 6% fewer hits. A log of four seeds' nodes, a few
commits later, shows that they always have 8 jobs or more waiting where goodput is short. With a switch buffer of 2 ms the links carry 94-99%. With 20 ms they
carry about 90%, and drop to 50-60% for half a second at a time. So the links idle for want of turns in flight, and not because too much is shed. That is a matter of speed.

**Late seeds.** 20,000 seeds of release 0.5 had none that was late, and one that failed work ([K37](K37-failures-with-no-fault.md)). Earlier: None of 1,100 seeds completed late, and the longest wait was 1.81 s. That is too few to show a rate of a few in 100,000.

**Seed 310434** failed "bounded state", and the check was wrong. One rank's executor was killed in the very step in which it learnt a verdict, before
it could save that, and then the other rank died in that same step. The check counted the first one's successor as knowing the verdict, though it
had reported `undecided`. That is the doubt of [K181](K181-verdict-dies-with-its-replica.md). A successor now counts as not knowing only in just that case.

**Test.** `tests/known_bugs/test_by_design.py`, expected to fail.
