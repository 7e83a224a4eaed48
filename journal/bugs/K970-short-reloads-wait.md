# K970: short reloads wait behind a long one, and the store is blamed

State: Open

In an independent test on a capped link, five short prompts took 0.2 s each. During another request's reload of 7 s, none was on time, and the later ones were skipped as `too_slow`.

**Cause.** A vLLM worker gives the pool's slots to the oldest reload until all of it is asked for, while the others' deadlines run. All ranks must ask for pieces in one order, or each could fill its pool with pieces that wait for the others.

**Considered, and not built.** Two queues, for reloads that fit the pool and for those that do not, each with a piece's slots of its own. Ranks would still agree within each queue. But a long reload keeps up to a quarter of the pool on its way, in pieces that a node cannot tell from a short reload. With the default pool and 8 ranks that is 2 GB, or 0.3 s at 6 GB/s (estimated), which is above a short reload's deadline. So the nodes must learn of the order too.

**Test.** `tests/engines/test_vllm_known_bugs.py`: `test_a_short_reload_does_not_wait_for_a_long_one` is expected to fail.
