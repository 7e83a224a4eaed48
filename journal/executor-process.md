# The executor is a process, behind two rings

## The problem

A submit must take under 1 ms whatever else happens, and a rank must move 0.7 GB/s beside a
scheduler that computes in Python. Early prototypes, which are not in this repository, gave 200-215
slices a second for threads in the scheduler's process, and all 1,000 offered for a child process.
We did not repeat the losing half. `benchmarks/scheduler.py` repeats the winning one on the real system.

## The channel

| Option | Verdict |
|---|---|
| A socket pair | Too shallow for one 4,096-key submit. For results, a scheduler that does not poll would hold up its replica's next epoch |
| A ring with head and tail words | Needs memory fences on Arm, which Python cannot issue |
| A ring whose eventfd counts the bytes written | The system call orders memory, but an executor that dies between the write and the count leaves its successor no way to find the end |
| **A ring of records that carry a checksum seeded with their position** | Needs no fence, and a torn record simply is not there |

Only the last was built. The doorbells are called through `ctypes.PyDLL`, which keeps the GIL: a
scheduler with a second busy thread would otherwise wait up to 5 ms to get it back.

## Who restarts a dead executor

The scheduler has no thread of ours, and starting a process can take more than 1 ms. So its child
is a keeper that forks the executor. The keeper's resident set is 24 MB and the executor's 20 MB,
most of it the same pages.

A successor needs only the epoch's roster and one index, both in shared memory. It fetches the
sealed log from a peer and hands the positive verdicts to the scheduler's side, which knows what is
open. That avoided a table of open operations in shared memory.

## How the keeper learns of an end

It watched the rank and the executor with `pidfd_open`, which kernels before 5.3 lack and sandboxes deny.

| Option | Verdict |
|---|---|
| `PR_SET_PDEATHSIG` | Fires when the thread that started the keeper ends |
| A record lock, which `fork` does not pass on | Exact, but waiting for it needs a thread in a process that forks |
| Asking for the parent's id | Works everywhere, but late. `--exit-with-parent` uses it, since any program may be that parent |
| **A pipe that only the watched process holds** | At once. A child that the rank forks from C would hold it too, so the keeper also asks for its parent's id each second |

Only the last two were built. An executor that fails within its first second has its exception or signal
passed to `wait_ready`. The keeper can fail while it imports, so two lines around it print the exception to a
file of the rank's. Capturing its stderr until it had started also caught an interpreter's own complaints, but
it swallowed warnings and tracebacks, and needed care where stderr was closed. It was built and dropped.

## Slots that are given back early

`asyncio.gather` ends with its first cancelled child, so `cache.slots` lent out slots that a sibling was
still filling: 48 of 50 requests stored another's bytes. Waiting at the end of the block would mend only
that class. Raising from `give` would leak the slots, as it is called from `finally`. So the pool knows
which slots its executors have, and the allocator passes over them: 0 of 50.

## Memory that `sendfile` refuses

`sendfile` from a hugetlbfs file gives `EINVAL`. Always copying would cost every other pool
([data-path](data-path.md#sendfile-or-a-copy)), so a region tries one byte when it is mapped. The test
machine had no huge pages reserved, so whole offloads were tested over `memfd_secret`, which is refused too.

## Generation switches are not log entries

A switch could be an entry in the log. But the generation is already in every vote's digest,
so a switch needs only to cancel the rank's own operations and wait for their verdicts. A private
name is derived from the ranks' random names and a count of switches. We first meant the leader to
hand out "the latest private name". On paper that fails: a rank two switches ahead would share its
name with a rank one switch ahead, on different weights.

## What submits cost, and wrong guesses

Figures are from `benchmarks/scheduler.py`, the worst of 8 ranks.

| Step | 4,096-key submit, median |
|---|---|
| Sets for the slots, msgpack for the keys | 1,550 µs (busy machine) |
| Keys and slots checked in one msgspec pass | 780 µs (busy machine) |
| A list of counts for the slots, and malloc primed to keep large buffers | 750 µs (busy machine); 830-1,000 µs on a slower, quiet one |
| Keys joined end to end, slots packed by `array` | Replaced by the next |
| **Keys and slots checked and packed in C** (`client/_pack.c`) | See [performance](../docs/performance.md#cost-to-a-scheduler) |

We blamed the Python loops. Timing each step showed 166 page faults a submit, from sets and buffers
that malloc maps afresh. A plain `for` loop over a list beat the set operations. Encoding into a
reused `bytearray` did not help, because msgspec truncates it and the pages go back.

Small submits had a p99.9 of 0.6-1.8 ms on a quiet virtual machine, where the work is about 20 µs.
The one system call in a submit wakes the executor's idle core, which needs the hypervisor. After
large or overlapping work the executor now looks at the ring every millisecond for 20 ms, and
submits skip the doorbell. That adds up to 1 ms to operations that take that long anyway.
