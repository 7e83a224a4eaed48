# Tests that failed by chance

## The problem

One of CI's 14,389 tests failed by chance, and that is enough to fail a run. Three others had each failed once.

## What was found

Each suspect ran dozens of times, with two or three queues of tests on the same cores.

| Test | Cause | Failures before | After |
|---|---|---|---|
| A node that swaps two ranks' slices | A rank with no hit ends its call at once, with its own reason. Rank 0 came after rank 1 had had the block dropped, and said `absent`. Tests looked only at rank 0 | 3 of 25 | 0 of 20 |
| A full Valkey server | The same, with a peer's abort and `cancelled` | 1 of 25 | 0 of 20 |
| Layout settings after a restart | A node that is back gets only a part of an offload, so a retry of the same keys hit | 120 of 120 | 0 of 20 |
| Retention through an executor's death | A successor gives the verdict before its pid. In between, refused calls used up the test's 100 keys. No run of 145 showed it, so a pause of 0.1 s was planted there | 4 of 4 | 0 of 4 |
| An executor that freezes with no keeper | Three interpreters start within its 2 s. On two cores of its own, 0.37-0.50 s were left, and on four 0.41-0.56 s. It now has four | 3 of 24, on shared cores | 0 of 6, on its own |

We considered making ranks wait for every vote, so that all name the cause. That would make each miss as slow as the slowest rank.
The manual says that reasons may differ, so the tests' `agreed` now looks at the rank that saw the cause.

Valkey's migration model had not failed, but once took 574 s of its 600, against 75 s in three earlier runs. Valkey syncs a file at each change of a hash slot,
and CI installs gigabytes meanwhile. That is the likely cause, and it was not repeated. The tests' Valkey servers now keep their files in memory, and their etcd does not sync.
The model then took 78 s.

## Submits that "computed" for over 100 ms

In a whole CI, one bench broke the rule `blocked`: within 2.3 s, three calls on two ranks were charged 118 to 196 ms of CPU time, with no page fault. It had been [seen before](bench-0.9.md).

| Suspect | Evidence |
|---|---|
| Work in the call | In 12 runs of that test, three at a time on four busy cores, the slowest of 46,918 calls took 1.5 ms of CPU |
| A garbage collection | Of 190 in those ranks, none was inside a call, and the longest took 0.16 ms |
| A hypervisor that holds the core | The likely cause, but it did not repeat: the host was quiet. Linux takes stolen time off a thread's CPU time only if it knows of it when the core's clock is next updated, and drops the rest (`update_rq_clock_task`). Another core may update that clock meanwhile. A wait in the host, or for a lock whose holder has lost its core, is not reported as stolen at all |

So CPU time measures the wrong thing: promise 4 excepts a hypervisor's time. A core that does not run takes no timer interrupts, and the kernel counts those for each thread.
The meter now records as `stalled_us` the CPU time that those ticks rule out, and the rule leaves that part out. Both limits are as they were, and so is the judgement of a call that sleeps.

| Bound on a call's own time | |
|---|---|
| Twice its ticks | Unsound. On busy cores a thread can be preempted before every tick: one computed for 100 ms and met none |
| **Its ticks, and one more for each stretch on a core** | Of 400 computations of 100 ms and 5,000 of 1.2 ms on busy cores, none had a microsecond excused |

`tests/harness/test_slow_calls.py` plants submits and polls that compute, work in the kernel or sleep, also in a whole bench. A hypervisor's stall is only imitated there, by a jump of the CPU clock.
Interrupts' work still counts against the thread that they interrupt, and the kernel's work with interrupts off for over a tick no longer does.

## CI's time

A run took 1,084-1,135 s on 32 cores, and the target is 900. With the changes below, and about 300 more tests, it took 1,173 s on a machine that had some other work.

| Option | Result |
|---|---|
| Freeze what pytest has collected | Kept. The collector took 2.9 s of a collection, and now none. In 168 tests it took 1.8 s in place of 3.8, and its longest pause 0.13 s in place of 0.31. One run each |
| One core for the adapters' tests, whose processes run in turn | Kept. By the table of durations it saves about 400 core-seconds |
| Debian's or conda-forge's build of Python 3.11 | Imports were 10-20% faster, and the simulation no faster. Not worth a change of interpreter |
| Tune the simulations | In two samples, no function took over 6%, and only two over 2% |
| Run simulations on the cores of tests that mostly sleep | Not tried. The processes of 780 slow tests used 1,969 s of CPU in 6,447 s, so the room is there. But a virtual machine that is fully busy loses time to its host, and tests that judge time would fail more often |
