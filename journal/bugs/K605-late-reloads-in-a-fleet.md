# K605: In a fleet with nearly full links, many reloads are late

State: Open

**Found by** a scale model of a fleet. In scale models, 14-40% of reloads are late, against a target of 1%. It has no test.

**Cause.** Untraced. [Its design entry](../fleet-0.10.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** None, since nothing that one machine can run has shown it. On the small rig, whose links are 81% used, [every reload was on time](../../docs/performance.md#when-links-are-the-limit).
The simulation's scenario `busy` was tried with that rig's budget, on six nodes: with 4 replicas at 81% of the links, and with 30 at 81% and 89%. None of 371 reloads was late (one seed each).
Reloads can be made late by filling the cores, but that would not be this bug.
