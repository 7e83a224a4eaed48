# K37: single operations have failed with no fault

**Partly fixed.** Two causes were found by other means, and the original runs did not show it again. Found by a review of the journal. The best known case was one `overloaded` in about 30,000
operations, on links of 80 Mbit/s.

Five benches of 90 s had 3 replicas of 2 ranks, 3 nodes with such links, and slices of 32 KiB.

| `--rate` | Workload | Operations judged | Failed |
|---|---|---|---|
| 380 | Chat | 3,658 | 0 |
| 380 | Chat, 100 blocks a request | 816 | 0 |
| 520 | Chat | 4,464 | 0 |
| 520 | Chat, 100 blocks a request | 584 | 0 |
| 480 | `prompt` | 585 | 0 |

Three more of 240 s, after both fixes below, filled 74-81% of the links (`--rate 520` with seeds 1 and 2, and `--rate 480 --request-blocks 30`).
None of their 30,141 operations failed. That is still too few to rule out a rate of 1 in 30,000. A run of `race` gave no report. The cases in large
fleets were not tried.

**One cause, found by seed 32115.** A plain offload passed an `if_absent` one, whose slices then waited on the node for its verdict. Their sender
took that for a turn that drags on, and gave up after 1.3 s as `overloaded`, where a claim waits 1.6 s and names the rival. The node now says that the
slices have come. The test is in `tests/simulated/test_healthy_if_absent.py`.

**Another, built from the journal's guess** that claims had waited behind their own rank's reload. A turn is at least one slice, and a question shares
its connection. If that slice takes over 1.3 s, the question's operation failed as `overloaded`, however idle the link was otherwise. A claim now waits
for up to 4 s more. The test is in `tests/simulated/test_capped_links.py`.

**The last.** A lookup or a match behind such a slice still missed as `overloaded`. A request waits for those, and a node that a fault has slowed looks
the same, so they could not wait longer. Large slices now have [connections of their own](../stripes.md), and that test's lookup passes.
`tests/known_bugs/test_under_load.py` has the original run, which passes.

**In release 0.11,** one run of 25 s with an executor for each rank and `--rate 520 --request-blocks 100` had no violation, but only 40 of its operations were judged.
