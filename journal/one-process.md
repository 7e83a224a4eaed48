# One executor for a machine's ranks

## The problem

Until 0.8 each rank had an executor, and all eight ran the whole protocol. One offload of 16 small blocks cost 82 messages,
65 wake-ups and 142,000 bytecodes. A prototype with one executor for all ranks doubled the rate at 4 KiB on a third of the CPU,
but it had no crash recovery, late ranks, cancels or switches.

Eight executors were also eight copies of each verdict. One process is one copy, so the failures had to be worked out again.

## The design

1. **Gather first.** The executor pairs its ranks' calls in memory. A call that one of them refused, skipped, cancelled, made
   too late or made differently fails there. Only a call that all of them made becomes an operation, with one task and one vote.
2. **One record decides.** The ranks, the keeper and the executor hold one region of shared memory. An operation is entered there
   before its yes vote leaves the process, and its positive verdict before any node or rank hears of it. A record has a checksum, so it
   is there whole or not at all. Whoever reads the region after the executor's death finds one of three things:

   | In the region | The call |
   |---|---|
   | A verdict | Has that verdict |
   | Nothing | Has failed, or its result is in the rank's ring already |
   | A yes vote | Is decided by the seal. This never happens if the executor has all ranks |

3. **One member, weighing its ranks.** Executors agree as ranks did before. A quorum is more than half of the ranks.
4. **The member is the region, not the process.** Its log and its promises are written there before they are used. A successor
   therefore seals the epoch in its predecessor's place.
5. **The set of ranks is fixed for a process's life.** When a rank comes or goes, the executor ends and another starts. No epoch can
   run while a rank is missing, so this costs no work, and the path of recovery is taken every day.

## The failures

| Failure | What happens |
|---|---|
| The executor dies before the verdict's record is whole | No node or rank has heard of the verdict. The successor fails the call on all ranks, and aborts the write |
| It dies after that, with the result in some rings | The successor writes it to all rings. A rank ignores a result that it has had |
| It freezes | It is killed, and known dead, before anything is reported in its place. So no slot is touched after its completion |
| The rank that started it dies | It is a rank like any other. The executor seals the epoch and ends, and the keeper starts one for the rest |
| The keeper dies too | Each rank still holds the region, and brings it to the new keeper. If a restarted rank has made a fresh one meanwhile, the region with the latest epoch wins. A fresh one cannot have had an epoch, since the old ranks still hold their ports |
| A rank is paused meanwhile, and comes to the new keeper late | Inherited records stay until the next epoch forms, which needs that rank |
| Ranks close one by one, with or without a live executor | A closing rank reads the region itself, by the table above |
| Ranks restart one by one | The region outlives them all. An executor speaks for the old epoch only while it serves a scheduler that was in it |
| A rank stops polling | Each rank has its own ring of results, which only its own calls can fill |
| One machine of two is lost | With more than half of the ranks, the other seals. With half it waits, as four ranks of eight did, until the lost ranks are back on their seats or replaced |
| Machines hold 5 and 3 ranks, and the process with 5 dies | Its successor is the same member, so no majority is lost |
| A rank comes back on another machine | Its old member counts as gone only once all its ranks are spoken for by others. If the old rank later shows up with calls of a forgotten epoch, they are `undecided` |

## What was not chosen

- **One ring of results that all ranks read.** It needs no copying. But a rank that stops polling would stop the ring, unless
  failures went to rings of their own, and then each poll reads two. An offload's verdict must also be saved before the nodes hear it, while its
  result must wait until they have. So the record is needed anyway.
- **Opening the operation at the first rank's call.** The agreement would then have timed late ranks and remembered failures for free.
  But each machine's ranks could be a whole `peer_timeout_s` apart, on top of the same between machines.
- **A successor that has forgotten its promises, as in 0.8.** With 5 ranks and 3, one `kill` would lose a majority, and leave calls
  `undecided` that eight executors would have decided. Counting processes and not ranks would mend that, and break the promise that a
  majority of ranks gets its completions.
- **Adding and removing ranks in a running executor.** Every table would need a second path, used only at a restart.

## What the model and the simulation added

- A member that dies between offering its ticket and joining leaves no state of that epoch. Its peers would have given the epoch up as
  `undecided`. So tickets are saved too, and a successor says which were never used.
- A rank's memory names its epoch only while it has calls there. Otherwise a death in the middle of joining would give `undecided` on one machine.
- A named call that failed among one executor's ranks reached the others as a refusal. It now carries its reason.

## Following the bottleneck

A *request* below is a match of 3 blocks, a reload of 1 and an offload of 2, by 8 ranks. Bytecodes were counted with a trace function in the executor,
with 8 requests in flight to 3 nodes.

| Change | Bytecodes a request | Time |
|---|---|---|
| The design as first built | 36,200 | |
| A sole member's vote is the verdict, with no report, tally or log | 33,100 | |
| Calls that are alike are taken from all rings in one step, and results are written through `map` | 27,300 | For both: idle medians of 3.14-4.00 ms became 3.05-3.46. At 4 KiB and 64 KiB no gain could be shown |
| With the work on walks and transfers | 24,900 | |
| The copier's buffers get their pages as they are used | | Making them stopped the loop once for 90-140 ms. Now 0.5 ms |

The wrong guess was that time follows bytecodes. A quarter fewer changed the loop's CPU time by less than the noise. Probably a loop over eight ranks
runs from the processor's cache, and the rest of a request, which is 800 calls of mostly different functions, does not.

Leaving a call in its ring until all ranks had one brought a bug, which the simulation found: a rank that came to a call that had already failed
waited for the next tick.

### A flood

Past its limit the first version collapsed. The loop began up to 256 calls in a turn, so turns took 100 ms, and offloads timed out after most of their work.
The shortage of cores went unnoticed for 4 s. Now a turn begins 16 operations, those that follow a match first. How long the others wait is itself the evidence of
an overload, and the rate that is carried is learned faster where it is high.

`kvpact bench --replicas 2 --ranks 8 --slice-bytes 16KiB --request-blocks 3 --prompt-blocks 1 --slots 4096 --seconds 7` on 16 cores, three runs each in turn:

| Blocks offered a second | Goodput before | After | Reloads on time before | After |
|---|---|---|---|---|
| 6,000 | 4,539; 3,688; 5,178 | 5,270; 5,699; 5,849 | 27%; 18%; 16% | 0%; 4%; 62% |
| 13,500 | 916; 3,248; 4,759 | 4,820; 5,537; 5,251 | 0%; 4%; 9% | 0% |

So goodput holds, at a price: the whole queue is now in the matches, which wait 0.35 s, and a reload that follows is late. [A shorter queue](full-loop.md) came later.

One disagreement is open (K405). If a flood begins with the run, the bench can count the first refusals as violations: 221 in one run at 27,000.
The executor counts its wait for a core and its own backlog, while the checker counts only the time that the loop ran. That is the likely cause. Its test is in `tests/known_bugs/test_under_load.py`.

### Where it stops

Single short runs at 2b38497, on 16 cores of an AMD EPYC VM. Valkey did not run beside them; earlier it made 132,000 blocks a second at 4 KiB, and 19,000 at 64 KiB.

| | Measured | Target |
|---|---|---|
| Tiny requests with 99% on time | 4,500 blocks a second; 64% at 5,250 | 13,500 |
| Goodput at 13,500 and 27,000, of that at 4,500 | 124% and 74% | 90% |
| 4 KiB, 6 replicas | 72,300 blocks a second | Level with Valkey |
| 64 KiB, 3 replicas | 28,700 | Twice Valkey |
| Idle match and reload | 3.8-3.9 ms | 2 ms |

**Tiny requests are bound by one loop.** It carries about 950 requests a second, and the target needs 2,250, or 0.44 ms each. The two replicas use two cores for
that, where sixteen executors could use all. The profile is flat, by a sampling timer on a busy machine:

| Share of the loop's CPU time | |
|---|---|
| Waiting, receiving, sending and the links | 35% |
| Tasks, transfers and verdicts | 23% |
| The match | 15% |
| Reading eight rings, writing eight, and ringing eight bells | 14% |
| An operation's life, the agreement and the tables in shared memory | 10% |

**At 4 KiB all cores are the limit.** An operation of 16 blocks takes 3.2 ms of CPU time: 1.6 in the eight schedulers, 1.0 in the executor and 0.6 on the nodes. Valkey's rate
leaves 1.9 ms, so a free executor would not reach it. At 64 KiB the figures are 1.9, 3.6 and 2.6 ms, and twice Valkey leaves 6.7.

**An idle request runs on cold caches.** With two ranks it took 2.5 ms, of which the executor saw these steps:

| Step | ms |
|---|---|
| Beginning the match | 0.52 |
| The nodes | 0.34 |
| Ending it | 0.35 |
| The schedulers | 0.21 |
| Beginning the reload | 0.22 |
| The node | 0.29 |
| Ending it | 0.24 |

A match that reloads into lent slots would save an estimated 0.4 ms of that, and more with eight ranks. It was not built: it would not reach 2 ms by itself, and neither engine
has slots to lend before the match.
