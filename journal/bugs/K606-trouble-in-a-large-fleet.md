# K606: In a large fleet, executors ended and healthy nodes were taken for sick

State: Open

**Found by** a scale model of a fleet. Healthy nodes were briefly taken for sick, some agents' reloads were shed, executors on one VM ended, and `kvpact retire` was not confirmed. The causes are unknown, and it has no test.

**Cause.** Untraced. Many nodes on one machine, with CPU withheld in bursts, are left to try. [Its design entry](../fleet-0.10.md) has what is known, and what was tried.

**Fix.** None has been tried since 0.10.

**Test.** None. It has not been reproduced.
