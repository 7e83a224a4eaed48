# K35, K30, K36: Floods that linger, late deadlines, and lossy links

**Open.** No fix has been tried. Each test of `tests/known_bugs/test_under_load.py` was run once, on three shared cores of a busy machine.

| Bug | Run | Result |
|---|---|---|
| K35 | `kvpact drill full-link`, 2 replicas of 2 ranks, 20 MB/s | It missed targets. At three times the load, work was turned away after 3.1 s (p99), against 0.55 s |
| K30 | 200 reloads of 60 slices of 2 MiB, 8 ranks, a deadline of 10 ms | None was 20 ms late |
| K36 | 30 s on nearly full links with 2% loss | No node was taken for sick |

So K30 and K36 were not shown again. K36 was seen on machines with much stolen time, so the silent node of [K19](K19-starved-cores.md) may have been one cause.
