# K751: An offload of two copies ends after its deadline

State: Open

Found by [the simulation](../many-seeds.md), with seed 45767. It ended 23 ms late.

**Cause.** Not traced.

**Test.** None. A search of 900 seeds with two copies did not show it.
