# K63: `match(after=)` calls stored blocks `absent` if one node is slow

The walk ended without the answer of a late node, which alone knew of an earlier fork point.
[K119](K119-fork-point-on-one-copy.md) says who found it, and has the fix, the test and the cost.
