# K37: single operations have failed with no fault

**Not shown again.** Found by a review of the journal. The best known case was one `overloaded` in about 30,000
operations, on links of 80 Mbit/s.

Five benches of 90 s had 3 replicas of 2 ranks, 3 nodes with such links, and slices of 32 KiB.

| `--rate` | Workload | Operations judged | Failed |
|---|---|---|---|
| 380 | Chat | 3,658 | 0 |
| 380 | Chat, 100 blocks a request | 816 | 0 |
| 520 | Chat | 4,464 | 0 |
| 520 | Chat, 100 blocks a request | 584 | 0 |
| 480 | `prompt` | 585 | 0 |

That is 10,107 operations, too few to rule out a rate of 1 in 30,000. A run of `race` gave no report. The cases in large
fleets were not tried.

**One cause, found by seed 32115.** A plain offload passed an `if_absent` one, whose slices then waited on the node for its verdict. Their sender
took that for a turn that drags on, and gave up after 1.3 s as `overloaded`, where a claim waits 1.6 s and names the rival. The node now says that the
slices have come. The test is in `tests/simulated/test_healthy_if_absent.py`.

**Test.** `tests/known_bugs/test_under_load.py` has the case, which passes.
