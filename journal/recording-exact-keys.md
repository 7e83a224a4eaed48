# Checking exact keys on real processes

## The problem

Once blocks never change, two things break in `kvpact check` and in the audit.

- Their main rule, "no hit is of a replaced write", has nothing left to judge, and a load of rewrites becomes a load of hits.
- Their excuses were as wide as the old design's losses. Any change of the map excused every earlier block for good (K339).
  The audit excused a second write of a placed key after an address had moved, which is how K394 went unseen.

## How a record says which write a key names

A slice's bytes already name their offload. What was missing is the link from a key to that offload.

| Option | Result |
|---|---|
| Record a digest of each exact key, and keep keys opaque | Built first, for the audit. Two replicas' keys for one write differ, since each carries its own match's visit. So a match's key could never be tied to an offload's, and the rule would have passed on nothing |
| Record the stamp in each key | Chosen. Stamps rise by one along an offload, so the bench pays a row for each stretch, and no Python loop over blocks |

An offload's completion ties a stamp to a write. If all its ranks died before they reported, the stamp must at least give the
same write every time. A match or a lookup has no bytes, so its stamps must be those of a stored write of that block.

The bench reloads right after its match, so its keys are milliseconds old. To keep older ones, all ranks would need one memory,
and a restarted rank has none. The audit has a coordinator, so it is the one that reloads old keys, on any replica.

## Which excuses stay

| Event | Excused before | Now |
|---|---|---|
| A join or a drain | Every earlier block, and all failed work meanwhile | Nothing. A fault on any node during one still excuses failed work, since a block may be on its giver |
| An outage of etcd | Plain keys, and processes that started meanwhile | Nothing, but it delays a new address |
| An eviction | Every earlier block, for good | That node's blocks, until 10 s after its return |
| A lost verdict | Every write of those keys | That write alone, and for an exact key only after a change of the map |
| A rival's write | Any miss | No miss of an exact key |
| A restored directory | (no such fault) | What was stored on that node after its backup, or may have been handed to it since |

One excuse had to grow. A block can now be lost with a node that it was handed to, so the checker follows each place through the
maps that the run saw.

## Runs

Mooncake's conversation trace at 12 times its speed, for 110 s: 2 replicas of 3 ranks, 5 nodes with directories, 1 KiB slices, on
4 cores of a busy machine. A node joins, one is drained, all of etcd is down for 14 s, and a node is dead for 12 s. One run each.

| Release | Checker | Checks of promise 2 | Violations | Prefix hits (an ideal LRU: 32.4%) |
|---|---|---|---|---|
| a72ce54 | Its own | 9,545 | 0 | 29.5% |
| a72ce54 | This one | 57,290 | 30 short matches, and 5 cases of a healthy node taken for sick | 29.5% |
| This one | This one | 64,502 | 0 | 31.3% |

The whole trace at 20 times its speed, through 27 faults of all kinds, had no violation in 153,637 checks of promise 2 and 2.7
million of promise 1. Two random schedules, of 87 and 72 faults, lost no block and gave no wrong answer. In the second, two polls
took 102 and 110 ms, with the cores 83% busy on average. a72ce54 reached 99.8 ms in the run above.

## Keeping tests from going soft

A test that offloads one key twice still passes with `if_absent=True`, and moves no bytes. So the tests' rig adds the flag
only where a test does not name it, and then fails the test if a block ends as `hit`.

Some tests relied on a replacing offload sending its slices without asking first. They now win enough claims beforehand that
their next offload carries its claim. Two tests paused one node of two to hold a verdict back. Claims go to the nodes in order, so
that works only if the paused node is the last.

## Wrong guesses

- A planted bug, "a node starts empty under a new address", was not found in a 12 s run. The dead address is evicted only
  after about 7 s, and until then its blocks fail as unhealthy, which is excused. The bug now restarts the node in place.
- The first version of the new rules let a lost verdict excuse exact keys too, and judged no miss while a link from before a
  move might be open. A review found both.
