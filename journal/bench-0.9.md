# Testing shared executors, disks and compression

**The problem.** The bench and the audit assumed that a rank is a machine, that a node has only memory, and that a slice
takes its plain size. Left so, each assumption would have become an excuse that nobody had chosen.

## How to cut a drive's power

A kill loses nothing that the kernel has. The disk tier writes with `O_DIRECT`, so even dropping the page cache loses nothing of it.

| Option | Why not |
|---|---|
| Kill the node and empty its data directory | A node that never syncs passes |
| Shut ext4 down without its journal, on a loop device | Direct overwrites have already reached the backing file |
| That, with the backing file on a second such file system | A slow drive then needs cgroup v1, and a hung one `fsfreeze`, which stays frozen if the test is killed |
| Device-mapper's `flakey` or `log-writes` | Not in the test machines' kernel |
| **ext4 on a loop device, on one file that a process of ours serves over FUSE** | Chosen, and the only one built |

That process is the drive's cache: writes go to a private mapping, and a flush copies them out. So a power cut is a SIGKILL, and a slow,
hung or failing drive is three lines. Killing it also frees whoever hangs in it. A drive takes 0.2 s to make.
It loses all unsynced writes, never some of them; `tests/disk` has the torn ones.

**What failed.** A node with its `fsync` and `fdatasync` taken out still passed. ext4 commits its journal every 5 s, and that
flushed the drive for it. With that timer off, the planted node is caught and the real one passes.

## Contents

Values are normal, with a scale for each of 128 channels. The one free number is how much those scales differ. These are the ratios
of the codec's prototype on 2 MiB, without and with the bench's stamps:

| Spread, in powers of two | bfloat16 | float16 | fp8 |
|---|---|---|---|
| 0 | 1.477, 1.467 | 1.156, 1.150 | 1.174, 1.172 |
| **0.5** | 1.466, 1.456 | 1.150, 1.144 | 1.162, 1.156 |
| 1 | 1.434, 1.423 | 1.130, 1.124 | 1.122, 1.119 |
| Real caches of two small models | 1.46-1.47 | 1.15 | 1.16 |

So the contents are fitted to that ratio, and are no evidence for it. Only the tape changed: making and verifying a slice is the same code.

## Excuses that would have grown by themselves

| The old rule | What it would have excused | Now |
|---|---|---|
| An executor that uses 90% of a core is overloaded | Any busy shared executor, whose threads use several | Only its deciding thread counts |
| The death of half of the executors may lose a verdict | Every death of the one executor | On one machine all ranks must die, and nothing is ever undecided |
| A rank need not complete while its executor is paused | All ranks | They must within 2 s, and the executor must be dead by then |
| Links are full at 90% of the plain bytes | Links that are 62% used | The bytes that were sent count |
| A node that ends may lose all its blocks | A disk that keeps nothing | Both copies must have an excuse |
| A fault on a node excuses work there for 10 s | A node that waits for its drive | A disk's fault is no fault of its node |

A killed rank counts as one rank, although its machine's executor is then replaced. Counting the whole machine would have let a
replica of two machines lose what 0.8 kept.

**What the checkers still cannot tell.** They hold a disk to a block only if its budget is unlimited, and memory had to keep the block for 5 s.
Memory has to keep only its newest tenth, so a node that turns over in under 50 s is judged by its hit ratio alone.

## Submits that "computed" for 100-340 ms

They were [reported earlier](ci-in-one-queue.md), on a loaded virtual machine. **They did not come back, so their cause is not proven.** No bench test
showed one, with five tests at once on four cores and other work on the rest of the machine.

`experiments/stalls.c` takes four kinds of short step that have nothing to do with kvpact. With two other probes, it shows that
this machine charges a thread for time that is not the thread's own:

| Step | CPU time charged |
|---|---|
| A first touch of a huge page, in a loop that takes 5 GiB and frees it | Medians of 0.1 ms in three rounds, and 4-5 ms in two; at most 10.7 |
| One write to an `eventfd` that wakes another process, as a submit does | 9.8 ms, once in 30 minutes. No other step of `stalls.c` passed 5 ms |
| A spin, or a touch of a few small pages | At most 1.6 ms in 100 s |

The machine's balloon hands free memory back to its host, which fits the first row. The second fits a host that takes the core
away while the guest wakes another. The kernel also charges interrupts to whichever thread runs.
The earlier probes only spun, slept and touched memory, and so could not see the second. Our guess that freeing gigabytes would stall other threads' page faults was not borne out.

A slow call now records its page faults, so the next one will tell these two apart. The check's limit is unchanged.

## A wrong alarm

An audit reported a node as sick for good after its reboot. The checkout had been updated meanwhile, so the node came back with a
newer protocol than its callers. Give a long run a copy of the tree.
