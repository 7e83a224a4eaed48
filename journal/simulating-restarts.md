# Simulating restarts, reboots and restores

## The problem

The simulation saw none of 0.12's bugs of clocks and bans. It built its nodes by hand, so they never resumed from files, and every log counted as whole. Its default seeds had no
store of over 16 nodes, no paused rank's machine and no long reboot. And two of its excuses were wider than the promises.

## What was chosen

`cli/node_start.py` builds a node from `Files`, for `kvpact store` and for both simulations. Only the files are stand-ins (`simulation/files.py`).
Real files in a temporary folder were not tried: they need threads and the machine's boot id, and a run would not replay.

| Excuse | Was | Is |
|---|---|---|
| A late hit | Any, if two machines were wrong at some moment of the run | Only if at least two, and half of those that vote, were wrong during that read or its write |
| An evicted retained block | With drives, after any death or sick drive of its node | Only if a drive of its node is damaged, or was sick in the last 10 s |
| A retention that is not granted | After a sick drive anywhere | The same as the last, on the call's own nodes |
| A withheld block (new) | | From a reboot or a restore until a rank vouches for the node. That may be late only during a fault of the reader's, or one that leaves no whole log in reach, or by 1 s in a large store. A first draft took any second fault, which a review found too wide |

The narrower excuses made no seed fail that had passed, as far as was seen: 240 of `mixed`, and 200 with floods, retention, restarts and sick drives.

## What went wrong

- 37 of 250 seeds served erased blocks. The simulated operator numbered erasures from 1, while a real node begins an era at its date. It now numbers them as `kvpact erase` does.
- The setting `hasty` made a large store's sample 0 nodes, so no rank ever read a log to vouch. The number of logs that are read at once is now a constant of its own.
- One seed failed at three different calls in three runs. The witnesses of a date were taken from a set of names, whose order differs between processes.
- With 20 nodes and 20 ms for a message, the check of recovery could not probe every node in 10 s. It now aims its probes there.

## What it found

[K1330](bugs/K1330-greeted-nodes-show-no-share.md), [K1331](bugs/K1331-slow-after-a-shortage.md), K1332, [K1333](bugs/K1333-new-writes-of-a-retired-generation.md), K1334 and
[K1335](bugs/K1335-parts-of-a-quota-in-a-large-store.md). Of 400 seeds of `mixed` with the new faults, 8 failed:

| Seeds | Cause |
|---|---|
| 3 | The check of recovery, above |
| 2 | K1335 |
| 1 | K1334 |
| 1 | [The known flaw](many-seeds.md#seeds-for-012) of the check that retention is granted, as it seems |
| 1 | A reload took 2.06 s with no fault, behind others that ended one by one, with 20 ms for a message and turns of 64 bytes. It was not traced |

90 seeds of `restores` and 60 of `clocks` passed.

## Still not simulated

A drive has no notes of its own, the log has no spare in the cache folder, and a data directory never loses unsynced pages. Nodes never run short of space, and all are of the present level.
