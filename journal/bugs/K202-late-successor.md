# K202: a successor that reached etcd 1 s late let a backup's nodes serve

**Found by** a review of the membership simulation.

**How it showed.** The story `succession` had always let the successor reach a restored etcd 1.5 s before the backup's
nodes. Without that lead they served replaced writes, in 17 of 40 seeds.

**Cause.** The successor is no member of the backup's map, so the roll call closed as soon as the members had answered.

**Fix.** A roll call that rests on memories alone stays open for 2.4 s, in which a node that is up gets past two silent
members of etcd. Where a proxy hides etcd's processes, nodes that never stopped do not wait: there it made 5 of 300 seeds
of `breaks` late. Since the fix of [K4](K4-restore-unnoticed.md), it matters only after a mistaken `drain --gone`.

**Test.** The story `succession`, in `tests/membership/test_restores.py`.

**Cost.** Plain keys return 2.4 s later after a restart of all of etcd.
