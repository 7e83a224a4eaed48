# K605: In a fleet with nearly full links, many reloads are late

State: Open

**Found by** a scale model of a fleet. In scale models, 14-40% of reloads are late, against a target of 1%.

**Cause.** Untraced. [Its design entry](../fleet-0.10.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** `tests/known_bugs/test_full_links.py`, expected to fail. It simulates four nodes of 200 Mbit/s, with round trips of 2 to 26 ms as on loaded VMs.
Of 100 reloads of a short prompt, 98 are on time while offloads take 10% of the links, 93 at 50%, and 76 at 85% (one seed). With evenly spaced offloads, and matches of the prompt alone, 99 were on time at 85%.

Without such round trips nothing had shown it. On the small rig, whose links are 81% used, [every reload was on time](../../docs/performance.md#when-links-are-the-limit).
The simulation's scenario `busy` was tried with that rig's budget, on six nodes: with 4 replicas at 81% of the links, and with 30 at 81% and 89%. None of 371 reloads was late (one seed each).
Reloads can be made late by filling the cores, but that would not be this bug.
