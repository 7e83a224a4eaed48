# Who starts and replaces the executor that ranks share

## The problem

One executor now serves all ranks of a machine. But the ranks are separate processes, which an engine starts and kills in any order,
often with their whole process tree. Someone must start the executor, give it every rank's pool and rings, and replace it within
promise 3's 2 s. No slot may be touched after its completion, so "replaced" must mean that the old one is known to be dead.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| One keeper for all, started by the first rank, which outlives it | Our first plan. Killing that rank's tree kills the keeper, and the new one needs every rank's descriptors again. A rank that makes no call, as while it waits for its restarted peer, never sends them. The keeper would also hold its starter's stderr open, and become its zombie |
| The same, with a thread in each rank that reconnects | A scheduler has had no thread of ours, and tests demand that. A finalizer could close the executor from inside that very thread |
| Every rank holds every other's descriptors | A dead rank's port stays bound, so it cannot restart |
| A daemon that the operator starts | One more thing to deploy, and to keep at the ranks' version |
| **Each rank keeps its keeper. One acts, and the others stand by** | Chosen. A standby is the thread of the second option, in a process that existed anyway. It has imported everything, so it takes over in milliseconds. The acting keeper can end with its rank, since the executor is replaced then anyway |

The price is memory: eight interpreters where one would do.

## What the kernel decides for us

| Question | Answer |
|---|---|
| Who acts? | Whoever binds the abstract socket. The executor inherits it, so winning also proves that the last executor is dead |
| May a closing rank reuse its slots? | A pipe travels with its descriptors, and closes once no process or unread message holds them |
| How does a busy rank get the shared memory before it is served? | The keeper leaves the file as an unread message in a socket pair of the rank's |
| Which rank is the last, and must start the courier? | Each holds a shared `flock` on that file. We first had the keeper tell each rank how many were left. If all closed at once and timed out, nobody started one |

## Frozen, or only slow

A late heartbeat alone would kill an executor that is short of a core, or merges a long log, again and again. So after 0.5 s the
watcher reads the process's state and its count of context switches, and kills it only if it has neither run nor wanted to for another 0.5 s.
Only time in which the watcher itself runs counts, so a machine that was paused whole loses nothing.

We first spared the executor of a lone rank, since to its peers it is just a paused rank, and some 45 tests staged a pause that way.
A review pointed out that a replica of one rank then gets no completion. Now the rule is the same for all, and those tests pause the keeper too.

Not replaced: an executor that spins for ever, one that debuggers hold with all its keepers, and one that the kernel cannot kill.

## Numbers

Eight idle ranks in one process, on four cores of a busy VM. Seconds from the fault until every rank has the completion of a call made just after it; three runs.

| Fault | Seconds |
|---|---|
| The executor dies | 0.04 |
| It freezes | 0.96-0.97 |
| It dies with its keeper | 0.39-0.43 |
| Both freeze | 1.11-1.16 |
| One dies, and the other freezes | 1.06-1.13 |

The slowest rank is the one that lost its keeper, since it starts an interpreter. With twelve tests at once on those cores, that once took over 2 s.

| Eight idle ranks, one run | An executor each | One for all |
|---|---|---|
| Keepers and executors: memory (PSS) | 229 MiB | 178 MiB |
| Their share of one core | 4.4% | 0.8% |
| Opening | 0.51 s | 0.56 s |
| Closing, one rank after another | 0.09 s | 0.22 s |

A load test found that a poll slept for 1.3 ms after a keeper was killed: `Thread.start` waits for the new thread.

## Two holes that an independent check found

If all keepers had died, nobody replaced their executor when it froze later. And a rank whose standby was frozen never joined the next
executor. Both times a live rank got no completion. Now the rank is the last watcher: once the heartbeat is 1.15 s old, a call
looks at the executor and at its own keeper. If one is dead and the other stands still, it ends both and starts a keeper.

## Waking the last watcher (K411)

A scheduler that only waits on `fileno()` makes no call, so it hung. The manual told it to poll every 0.15 s, and `AsyncExecutor` had a timer for that.

| Option | Why not |
|---|---|
| Make the keeper's exit readable | The executor can freeze much later, and a keeper that freezes makes no event |
| The rank sets a timer while calls are open | It adds work to submits and polls, and wakes healthy ranks for nothing |
| **A timerfd that each heartbeat puts off by 1 s** | Chosen. It never fires while the executor is well, and it also wakes an idle rank, which its peers need. It costs a descriptor, and a system call for each rank and heartbeat |

With most keepers stopped, each of their ranks started an interpreter 1.15 s after the fault, which was too slow on busy cores (K412). A rank now wakes such a keeper, as soon as the heartbeat is 0.3 s late ([K887](bugs/K887-all-keepers-paused.md)).
