# K873: An offload's retention misses a shared prompt's other home

State: Open

Found by an independent test of retention. An offload ended as `hit` and retained, and exact keys that an earlier match had given for that write later missed as `evicted`.

**Cause.** An offload or a lookup retained only the place that its keys name.

**Fix, in part.** A key does not name its run's head, so the other home cannot be worked out from it. A walk that finds a lane at two homes, or has it copied, now tells each
home's node of the other. A node names those places in its answer to a retention, and the executor retains the copies there before it votes.

The node keeps them among the heads of [K584](K584-join-forgets-fork-points.md), so they are saved, follow their places, and renew each other. An executor also remembers its own last 4,096.
A node that has lost the record, or runs 0.10, names nothing until the other home or a walk has told it.

**Left to try.** An independent test showed that a prompt which got its second home under 0.10, and has not been matched since the upgrade, is still retained at one home only.
That case is expected to fail. Its node cannot tell it from a prompt with one home, and a block's name does not give its homes. So it would have to ask every node by name, for every run that it retains, as long as a replica of 0.10 may have run.
That was not built: one silent node would then end every such retention.

**Test.** `tests/simulated/test_retention_at_both_homes.py`.

**Cost.** One more round trip for such a call, retention's room at both homes, and one appended field in `Answer`. While the other home's node is away, the blocks are reported as not retained.
