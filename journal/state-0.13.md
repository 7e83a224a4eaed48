# The state of release 0.13

The first of four steps of work on it is done: the wrong answers and losses, and CI. Speed, the crashes and hangs, and the other promises are still to come.

| Bugs | Fixed | Gone with the support for 0.11 | Open |
|---|---|---|---|
| Known at 0.12, from K1153 on | 58, and the older K932 | 2 | 7 after some work, and 48 not tried |
| Found since | 39 | | 25 |

Some of the new ones came from these very fixes. Of those, K1311, K1352, K1354, K1362, K1363, K1371 and K1383 are open, and probably K1330.
[The known issues](../docs/known-issues.md) have 16 rows of wrong answers and leaks, and 18 of stored blocks that miss. K1158, K1166 and K1198 are argued to have no fix, and a review agrees.
[The index of bugs](bugs/README.md) has each one's state, and [the review of changed tests](changed-tests-0.13.md) says which checks are looser than before.

## The rules

- [A date needs fresh answers](fresh-dates.md), and [a timer resumes from its latest note](timer-notes.md).
- [A log is whole or not, and a write is old or not](whole-logs-and-old-writes.md).
- [What a node has announced is not echoed](heard-entries.md).
- [The engines' four rules](engine-rules.md), and [code and weights that change unseen](unseen-changes.md).
- [Which tables drop what is owed](owed-tables.md), and [a node's weight](weights.md).
- [CI that fails only for a reason](ci-that-fails-for-a-reason.md).

## What the fixes cost on the main path

Nothing that three runs can show. Release 0.12 (aeda2901) and 59e17796 took turns on a fresh 32-core AMD EPYC VM, with empty cache folders:
`taskset -c 0-15 python -m benchmarks.compare run kvpact --seconds 3`. No run gave a wrong byte. These loads have no expiry, tenant, drive or second copy; each bug's file has the cost on those paths, mostly simulated or worked out.

| Slices | Shape | 0.12, blocks a second | 0.13 | Hit on time, worst run of each |
|---|---|---|---|---|
| 2 MiB | `--depth 2 --capacity 16GiB` | 1,017, 1,140, 1,101 | 1,209, 1,152, 1,184 | 99.4%, 100% |
| 64 KiB | `--depth 16 --replicas 3` | 25,983, 26,252, 26,946 | 26,223, 25,794, 25,022 | 100%, 99.9% |
| 4 KiB | `--depth 24 --replicas 6` | 62,536, 68,176, 66,470 | 64,053, 69,523, 62,694 | 87%, 83% |

No fleet has run with these fixes.

## Not done

- K6, K867, K1, K181, K15, K16, K873, K729, K748, K1189 and K1208 got no new attempt, and [the manual's caveats](caveats.md) were not gone through again.
- The bugs that the known issues list [with no test](../docs/known-issues.md#with-no-test-yet) have no file here either.
- Only `kvpact bench` gives its processes an empty cache folder by itself. Other benchmarks need `XDG_CACHE_HOME` set.

## Mistakes

- The commit that began this release took the node's half of a prototype and left out its line in the simulation, which then failed everywhere for 13 minutes. It had run every test near the change but the simulation.
- The first fix of [K1268](bugs/K1268-stale-ledger-shields-erased-bytes.md) had three holes and caused a loss. Two independent tests found all four within half an hour.
- Pinned seeds of the simulation flip with any change of a message's size. Each that flipped was at the edge of a bug that is already listed.
