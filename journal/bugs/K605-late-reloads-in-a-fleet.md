# K605: In a fleet with nearly full links, many reloads are late

State: Open

**Found by** a scale model of a fleet. In scale models, 14-40% of reloads are late, against a target of 1%. It has no test.

**Cause.** Untraced. [Its design entry](../fleet-0.10.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** None. It needs a fleet.
