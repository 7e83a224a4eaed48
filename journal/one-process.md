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
