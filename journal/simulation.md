# Simulating the code that ships

## The problem

The first simulation ran the real agreement, health tracker and index, with stand-ins for the
client, the executor, the backend and the node's sessions. It passed 100,000 seeds. Independent
checks of the same commit, aed237f, then got mixed hits, split verdicts and lost blocks, some with
no fault at all. Every one was in code that had a stand-in, and the simulation reached no statement
of `executor/`, `client/`, `backends/` or `store/session.py`.

Its checks shared the blind spot. Calls without ids were compared by the id that the leader had
given them, so a wrong pairing compared equal to itself.

## Where to cut

| Option | Why or why not |
|---|---|
| Better stand-ins | They had drifted once, and would again |
| Fake the kernel: sockets, epoll, `time` | Needs no change to the code, but the pump moves bytes from C threads, and every turn would pay for framing and handshakes. Not built |
| Real processes under a deterministic hypervisor | None is freely available, and a seed would cost seconds. Not built |
| **Give the code its network and its system** | Two small protocols, `wire/links.py` and `client/system.py`. All above them runs as it ships |

A seed went from 43 ms to between 0.25 and 0.4 s of CPU. Three choices made the rest simple:

- **Calls that wait run in a greenlet.** `switch_generation` and `close` keep their blocking form,
  and `System.wait` switches back to the clock. A wait outside a greenlet is a broken promise 4.
- **A process dies at its n-th function call**, counted with `sys.setprofile`, or at a named crash
  point. The old stand-in had four places to die, all chosen by the author of the code.
- **Slices are real bytes** that name their operation, position and shard. Large ones are read from
  the sender's memory only when the receiver takes them, as `sendfile` does, and a slot is poisoned
  when its completion is taken. So memory reused too early shows as wrong bytes.

## Judging from outside

The workload makes one `Operation` for each call that it means, and the checks compare ranks by
that, never by what the leader paired. They read completions, slots, the nodes' statistics and the
frames on the links. The one look inside is at the executor: its roster, to know whether `undecided`
is allowed, its log's length, and when it had each offload's verdict.

- **Which write is later.** The old check asked the node. Now a block's writes must have some order
  that agrees with time, with each replica's order of submission, and with every hit. A cycle is a
  violation. The node's order could not see an offload that overtook an earlier one.
- **When a miss is allowed.** Each `absent`, and each miss in calm, needs an excuse from the
  promise: see [below](#excuses). The first check read one block after healing.
- **Blocking.** A wall-clock limit on a submit is flaky on a busy machine. The kernel counts a
  thread's voluntary context switches, and preemption is not one. A call that mostly blocks fails.
- **Completion.** A call is timed from the last fault, or from its last peer's call if that came in
  time. Faults of other replicas do not count. Timed from its own submit alone, a late peer followed by
  a stray call added up to 2.02 s.
- **What cannot be told.** A rank skips a call without an id, and makes the next one with the same
  keys before any peer does. The workload then has it skip that one too. The same holds after a
  peer's call until the leader has read a frame that the peer sent later.

## What it found

All in code written the same day, after its own tests had passed.

| Finding | Seeds |
|---|---|
| With shards `[0, 0, 1]`, every offload failed as a mismatch | 2 of the first 12 |
| After a skipped reload without an id, ranks gave two verdicts. Only offloads were held back | 18 of 100 with chains |
| An offload with an id overtook an earlier one without, whose bytes were then served | 1 of 200 |
| Ranks that started those two in different orders deadlocked for 5 s, with no fault | 1 of 400 |
| So did a wrong pair that was never failed | 41 of 600 aimed at it |
| Queued offloads of one key that a peer never made timed out one a second | 1 of 600 |
| A rank that sends no slices could not publish, so a block was lost with its sender | 5 of 500 |
| A small node full of writes without verdicts stored nothing for 15 s | 12 of 2,000 |
| Of two nodes behind equal links, one was marked slow | Every long offload with two ranks |
| One frame that took over 15 s expired while it was arriving | The same |
| A writer that could not reach a chain's node began a run where no walk looked | 1 of 400 with chains |
| An `if_absent` offload waited over 2 s for one rival after another | 2 of 5,000 |
| During a pause every rank pinged, which took the node's load to 1.3 times usual | 3 of 3 |
| With 8 ranks at 3 times a link's capacity, shedding began after 2 s, and reloads then waited 2.5 s | The one run |

The first 100,000 seeds, at bb41083, had 35 failures. Eleven were the checks' or the workload's. The
rest were rare enough that a few thousand seeds would have missed each of them:

| Finding | Seeds of 100,000 |
|---|---|
| Placed keys of two generations counted as the same call, so a skip under one gave two verdicts under the next | 9 |
| A rank moved to a new private name without switching, and a block of mixed weights was stored | 7 |
| A private switch waited for a peer that it did not need, and held completions back | 4 |
| A paused executor read a restarted node's old answers, and made it drop its new blocks | 2 |
| A match that heard from neither home chose another run length, and hid a run for good | 1 |
| A match that went on `after` another searched only one of two homes | 1 |

A run aimed at a planted bug found one more: a verdict learned during a seal was never given to the
node if the seal could not end.

## Wrong guesses

- The first model of a full link gave each connection 2 ms in turn. With 128 connections a short
  answer then queued for 250 ms, and overload looked worse than any real link makes it. A round is
  now 20 ms at most.
- Three "no old weights" failures were the workload's. A rank that puts a switch off while a peer
  switches twice may share a private name with other weights, by the rule itself.
- A long offload through one slow node no longer takes long: that node is routed around. The
  scenario needs two equally slow nodes and lopsided keys.
- With the eviction floor set to 0, 100 seeds of a full node passed. Reloading each new block had
  taught the node to keep new blocks. The floor matters only once it has learnt not to.
- With only the silence timeout taken out, 1 seed in about 300 fails, because the bound on slow
  operations covers for it. The planted bug takes out both.

## Excuses

A review of c63a8be found five checks looser than the promises. Each guessed from the workload's calls
what a node might have been sent, and a guess must be generous or it raises false alarms. So the
simulation now reads the nodes' links: which write became complete where, and when its verdict came.
Hooks in the index would have been shorter, but would trust the code that they judge.

A stored write may miss only if, on its own node:

- it, or a later complete write of its block, had no verdict for 10 s, and every executor that had
  that verdict was killed, or was kept from the node by 10 s of faults;
- such a write was still in progress, or its verdict withheld so. This excuses no `absent`;
- the node died, and with a data directory only while such a write lacked its verdict;
- the node evicts, and was sent a tenth of its capacity since; or
- one of its slices was damaged.

Only what came before the miss counts. A match may stop short only if that holds for the block that
missed or for one before it, and not by a node's death from before the chain was last stored. An executor
has a write's verdict only if it was in the write's epoch and knew the write's name. A rank that was
refused, or failed a call without an id before its pairing, does not.

Each new check was run beside the old one, with a bug planted in the same system:

| The old check | Planted bug | Seeds caught, old and new |
|---|---|---|
| Any death among ranks that share a shard excused a loss | Only the sender aborts | 0 and 6 of 200 |
| Slices might come 10 s late | An expiry drops later writes | 0 and 46 of 200 |
| Any call without an id might be whole | An incomplete write drops the stored one | 0 and 4 of 200 |
| Any write in doubt in its chain exempted a match | A later doubt hides a prefix | 0 and 38 of 64 |
| After any fault, the workload avoided an equal call for good | Doubt is forgotten after a fault | 0 and 6 of 200 |
| A continued match was judged only after one that hit throughout | It ignores earlier forks | 2 and 33 of 64 |
| The 2 s began up to 1.1 s after the submit, and were sampled every 0.1 s | Completions held back by hand until 0.01 s too late | 0 and 3 of 3 |

The stricter checks and the review found four faults in the system:

- **A walk left a home that was only waiting.** After 50 ms it went on without the second home of a
  shared prefix, which may hold the rest of the chain. That home was waiting for the verdict on a
  later block: 2 of 3,000 seeds, and 22 of 240 aimed ones. Seed 11238 had shown the like, and the audit
  was wrongly blamed. Always waiting would make every match behind a hot prompt wait out a pause. So a
  node says that it defers a walk, and only one that is silent on an open link is left out.
- **Ranks that share a shard did not abort an offload that they had not begun.** If its sender died,
  the stored write under it was lost. No seed of 1,800 aimed ones showed it; a run built by hand does.
- **A rank that was 1.00 to 1.05 s late was let in**, since the leader hears of calls a tick or a
  message after they are made. It could then wait 1 s itself, so its peers waited over 2 s: 5 of 3,000
  aimed seeds. No timer can be exact, and an earlier one would fail ranks that are in time. So an
  operation for which a rank seems over 0.9 s late must end within 1.8 s. That costs a long operation
  whose rank was only just in time.
- **A node full of writes without verdicts dropped whole offloads after 7 s**, to keep promise 6,
  where promise 2 allows a link to be broken for 10 s. Waiting 10 s would break promise 6. Sparing the
  newest tenth is not enough alone: one offload may be the whole node, so it must be cut; a new one of
  over nine tenths would not fit, so it counts as written after them, as in ordinary eviction; and
  dropping the other nine tenths for one block would still be a loss to the link. The node now evicts
  what the new write needs, incomplete writes and then the oldest first.

Three failures were the new checks' own. They timed a rank from before its epoch had ended, though it
had no majority until then. They expected an abort from a successor that was never in the write's
epoch. And they did not see a late peer's call under the same id if its keys differed.

## An independent review of the new checks

It judged each changed check and test at ff42e4a against the contract. The corrections above stand:

| Correction | Why it is sound |
|---|---|
| Timing from an epoch's end | It applies only to a rank that had no majority until then |
| No abort from a successor | In 1,200 seeds it left out 258 calls. None had begun, and none was an executor's that had been in any epoch |
| A late peer's call with other keys restarts the clock | That call is a fault under the same id. It is looser than the check before it, which 2,000 seeds also pass |

Four checks were still looser than the promises. Each now has a record, built by hand, that the
earlier check let through:

| The check | Now |
|---|---|
| A death, a broken link or a damaged slice excused a miss from before it | Only earlier ones do |
| A node's death excused a short match for good, even once the chain was stored again | The latest offload of the prefix is the measure |
| A fault in any replica gave all replicas 2 s more | Only a replica's own faults and the nodes' do |
| `kvpact check` excused a returning node's moving map for 15 s | Promise 6's 10 s |

Two of 3,500 seeds then showed a fault in the system: 10568 of `conversations`, and 5114, where
another replica's restart would have hidden it. A call without an id was paired 1.01 s late, and its
verdict then waited another second for an equal call that one rank had made.
That wait now ends 1.8 s after the first offer. Seeds 20,000 to 25,999 then passed
at eb3edc2, with a longest wait of 1.78 s.

Two limits remain:

- A peer that is late by under 1 s restarts the clock. Timed from the rank's own submit, 1 of 2,000 seeds
  took 2.02 s before that fix.
- The wait for an unusual gap, in [pairing](pairing.md), can fail calls that no rank skipped. With one
  rank steadily 0.6 s behind, on a key offloaded every 1.2 s with neither id nor label, 5 of 5 fail, and
  none did before 2bf7d52. A skipper that is 0.6 s ahead sends the same messages, so this was left.

## A second review

It judged the tests and fixes from 9eac410 to 8f63df3. The replaced tests were wrong, and stand:

| Change | Evidence |
|---|---|
| An epoch that ends as the next forms (30839c8) | In seed 1030725 the rank had no majority until 0.03 s before the failure. It applies only to such ranks |
| Equal calls in one order (4ab818d) | It leaves out 5 of 54,523 calls. Four planted bugs fail as many of 50 seeds with these two changes as without |
| Two safeguards out in one bug (89698e3) | With only the order out, 0 of 200 seeds fail; with both, 12 of 60. Unit tests catch each alone |

Two fixes had faults of their own:

- **Fading counts paired calls wrongly**, since either count could match. Of 3,000 seeded runs with a table of 16,
  in which a rank is a call ahead at a new epoch, 1 mixed two calls before 8f63df3 and 6 after. Now none does: the
  counts' ages say which to believe. With skips too it is 333, 436 and 342. Counts cannot show a skipper that is a call ahead.
- **Links that were closed as silent stayed closed** at 0.2 s a hop, since a dial had 1 s for three round trips.
  It now has that for each. After a pause, three ranks formed in 6.8 s before b4adbaf, then not until the links
  healed, and now in 6.5 s. Sixteen take 9.9 s, against 5.8 s before, and at 0.3 s a hop still wait for the links.

Two limits remain. A seal over slow links is slow with many ranks: 64 form 1.6 s after a pause of 1.5 s began at 5 ms
a hop, 7.7 s at 50 ms, and not within 14 s at 100 ms, which was so before b4adbaf too. And with no fault, a burst of
offloads that share a plain key now loses its tail: 904 of 1,000 are stored at up to 1 ms a hop, and 148 of 400 at 5 ms.

## Planted bugs

Random runs seldom reach a given bug, so each test fixes some of the seed's draws by name. A bug
wraps or edits a named method, and raises if that has moved. Seeds that break the promise, when
aimed:

| Bug | Caught as | Seeds |
|---|---|---|
| A verdict before a majority has it | One outcome | 8 of 93 |
| A takeover drops an accepted verdict | One outcome | 6 of 200 |
| A restarted rank votes | One outcome | 4 of 200 |
| A successor invents `failed` | One outcome | 8 of 12 |
| A refusal without an id is no vote | One outcome | 8 of 11 |
| A skipped call raises no doubt | One outcome | 8 of 12 |
| A hit ignores write ids | One write | 8 of 8 |
| Ids repeat across epochs | One write | 8 of 54 |
| Offloads overtake, as `if_absent` did. Since b6f14b5 the node prevents that too, so both safeguards are taken out | One write | 79 of 300 |
| A write is served before its verdict | One write | 8 of 58 |
| An expired write uncovers the old one | One write | 8 of 36 |
| A long offload expires | Saved means readable | 8 of 8 |
| A verdict is sent only once | Saved means readable | 8 of 11 |
| Nobody publishes again | Saved means readable | 8 of 15 |
| Eviction has no floor | Saved means readable | 8 of 12 |
| A walk ignores forks | Saved means readable | 8 of 27 |
| A silent rank goes unnoticed | Completion | 8 of 20 |
| A stalled link goes unnoticed | Completion | 8 of 50 |
| Private names are counted | Recovery | 8 of 12 |
| Silent links are kept | Recovery | 8 of 96 |
| A submit sleeps | No waiting | 8 of 8 |

The first three stay rare, since a fault must land inside a verdict or a seal. Spin finds them at
once.

Four changes once passed every test. Each was made in the source, and now fails:

| Change | Fails |
|---|---|
| A 3 ms sleep in every submit | Every run, as "no waiting" |
| No `republish()` on a break | The runs in which a rank dies as it sends a verdict |
| No priority for reloads | Blocks reloaded for each one offloaded on a full link fall from 1.45 to 0.84 |
| No `drop_silent` | The runs with a long partition. This needed TCP's doubling retries in the model |

## Results

Seeds 0 to 99,999 at bf5a1d7 took 10.5 CPU-hours. They had 550,025 faults, and ranks reported 40 M
blocks `stored` and 229 M `hit`. None gave a wrong byte, two verdicts or old weights. Five failed:

| Seed | What happened |
|---|---|
| 54678 | Word that another server had answered at a restarted node's address sat 2.3 s in a cut link. The node dated it by its arrival, and dropped three new blocks |
| 19100 | A node paused for 3.3 s, and the rank that owed it a verdict died after 3 s. Its peers had forgotten the verdict by then |
| 52133 | A path between two followers was cut during a private switch. No name formed, and the replica needed another switch |
| 63552 | A match took 2.07 s over repeated cuts between its ranks and the node |
| 11238 | The audit's fault: a match stopped short while a later block of its chain had a write in doubt |

The first three were then addressed by 7f9381d, d89d62d and 1077921, and the audit was loosened. The
slow match was left.

Seeds 0 to 100,299 at c63a8be took 11 CPU-hours, with 551,920 faults. None gave a wrong answer or lost a
block. Two failed the 2 s bound on completions: 63552 again, and 27574, an offload that took 2.03 s.

Both are fixed: see [stalls](stalls.md). The workload has changed since, so the review ran them in the
simulation of 5e6a024, where both fail, and added only the fixes. With 912326e, 63552 waits 1.51 s. Seed
27574 has a peer that is 1.02 s late, and needs ba992cb too; it then waits 1.73 s.

Later rounds, on fresh seeds but for the last. [Stalls](stalls.md) has the causes of the first three.

| Commit | Seeds | Failed | |
|---|---|---|---|
| 9eac410 | 186,000 | 22 | 18 late completions, and 4 blocks lost or missed |
| 89698e3 | 144,000 | 2 | A late completion, and a fault of the workload |
| bf5bbd9 | 77,000 | 2 | A late completion, and a fault of a check |
| 99948bc | 112,000 | 0 | The longest wait was 1.85 s |
| 251718f | 99,000 | 1 | A node was killed inside its first eviction, before it had counted that, so the audit took the block for lost. It now counts first |
| a59e660 | 113,000 | 0 | Mostly the same seeds as the row above. 618,088 faults; the longest wait was 1.94 s |

At a59e660 an independent check on real processes made 660,215 operations under 231 faults, and flagged only
promise 4: 1,110 calls over 1 ms, on a busy VM that also stalls a loop without kvpact. The cause is not proved.

Statements reached by seeds 0 to 499 at 2e5c1f9, counting files that are never imported:

| Package | Reached | Most of the rest |
|---|---|---|
| `executor/` | 93% | The real process and its keeper |
| `client/` | 77% | Starting processes, finding peers, errors for misuse |
| `backends/` | 35% | Valkey. Without it, 97% |
| `store/` | 80% | The data directory's files |
| `agreement/`, `health/`, `ipc/` | 99%, 99%, 92% | |

Overload, at bf5a1d7, with four replicas and blocks of 128 KiB. The link carries 480 blocks a second.

| Ranks | Goodput at 3x and 10x | Reload p99 at 0.8x, 3x and 10x |
|---|---|---|
| 1 | 100%, 99% | 120, 129, 142 ms |
| 8 | 99%, 99% | 128, 172, 208 ms |
| 16 | 100%, 100% | 199, 146, 222 ms |

No node was marked sick, no epoch broke, and nothing failed 2 s after the load fell. With one slow
node of eight, goodput was 97% to 103% of that with a stopped one. One case of the six failed: with 16
ranks at 10x, two replicas took over 5 s to route around the node, and matches waited up to 4.4 s.
6df9d4c fixed that. At ff42e4a all twelve cases pass, and that one has 98% of the goodput with a stopped
node and the same reload p99, 11 ms.

A node flapping under 240 replicas of 8 real executors was sent at most 1.01 times its usual load,
and every replica stored again within 2.9 s. Naive retries sent 4.0 times, and 58 of 240 got through
within 10 s.

Not simulated: executors that are short of CPU, and an address that leads to another server.

## Noticing work that fails

The checks punished lateness and let failure go free. With every match made to fail, none of 100 seeds
noticed, and any fault anywhere excused every replica's misses for 10 s. So each new timeout looked
like a gain. Now a failure or a miss needs a fault among the operation's own ranks and nodes.

| How to know an operation's nodes | Why or why not |
|---|---|
| Ask the executor | It would be the judge of its own work, and the check would go with each rewrite |
| Watch the links | Work that is refused, or kept from a node that is taken for sick, reaches no link. Those are the failures to judge |
| **Compute them from the keys** | One small file, `places.py`. A test compares it with where offloads really went |

A match counts the homes of all its blocks up to the first miss, since a run may begin at any. On five
nodes that is often all of them, so the excuse for matches is narrow mainly by replica.

Seeds of the first 20 that catch each change, made in the executor before its rewrite:

| Change | As promise 7 | In all |
|---|---|---|
| Every match fails | 6 | 20 |
| Every call without an id fails | 12 | 12 |
| Every placed offload fails | 6 | 20 |
| Every placed reload is shed | 20 | 20 |
| Every `if_absent` offload fails | 16 | 20 |

The others are caught as promise 6, which now also stores by placed keys. The planted copies wrap the
scheduler's side, so that they outlive the executor.

Unchanged, that executor failed 30 of seeds 1,000 to 2,499. Each cause then got a run built by hand,
since a seed's number means another run after any change:

| Cause | Seeds |
|---|---|
| With most nodes sick, work on the others was refused too | 1297, 1757, 1942, 2451 |
| Work was shed for a queue at another node | 1635, 1964 |
| An `if_absent` offload gave up on a rival that had no fault | 1415, 2400 |
| A call ended from 20 ms to 0.5 s after its deadline | 22, such as 1006 and 1177 |

Five first attempts at the rule were wrong:

- **Placed keys need not reach every node.** A new chain takes the less loaded of two homes, so the busiest
  node may get none, and 6 of 240 seeds failed. The proof may now leave out one node, but never the idlest.
- **Ranks may name different reasons.** In seed 1213 one said `store_full`, and its peers
  `incomplete_write`. Any rank's reason now counts.
- **A rival's fault can hide a block from a healthy reader.** While a reset link delays a verdict, the node
  can serve neither write. The old, wide excuse had covered that. The new one needs a fault among the
  rival's ranks and that node.
- **A rival may itself wait for a stuck one**, so the excuse follows such chains.
- **The newest tenth of a node can be most of it**, if one offload brought it. In seed 1067 the node rightly
  had nothing to evict.

## Capped links

The throttle of the faults serves connections in turn, so a short message never waits behind another
connection's slices. A switch has one queue. `switch.py` keeps that queue as the time at which it will
be empty, and lets a connection add 2 ms of bytes when there is room. Lost packets and congestion
windows were not built: the queue's delay alone made the old executor fail.

| Scenario | Seeds failed, before the executor's rewrite | At e40a4aa |
|---|---|---|
| `busy` | 9 of 9 | 0 of 9 |
| `stuck_replica` | 8 of 12 | 0 of 40 |
| `failed_rival` | 9 of 12 | 0 of 40, but its rival no longer failed, so it showed nothing |
| `deadlines` | 19 of 20 | 0 of 40 |
| `flooded` | Not reached: it failed at 80% load | 5 of 6 |

As controls, the old executor passed `busy` without the caps, and `stuck_replica` without its holds.

Four of the five floods kept their goodput and lost hits, which fell to between 71% and 98% of those at
80% load. Offloads took about as long as a chat takes to come back, 0.8 to 1.6 s. With 2 to 4 s, two runs
at 3 times the capacity had 119% and 140%. In the fifth the replicas' links were the limit: 2.3 MB of
slices waited in one connection, and matches behind them ended as `node_unhealthy`.

The first model made a connection wait for room at the sender's link, then at the receiver's, and again
if the first had filled meanwhile. Between two full links it could starve. It now waits in one line
only, and the longest such wait in three floods was 28 ms.

## The cost of a seed

On a busy machine, seeds 0 to 79 took 0.30 CPU-s each, and 0.23 after the changes below. Those changes
alter the runs, so the two figures are not of the same work. `cProfile` cannot be used, since the count
of calls before a death replaces its hook. Samples showed a flat profile: no function had over 2%, and the
executors' turns had a third.

| Share before | Change |
|---|---|
| 12%, the proof of recovery | It gives up on the busiest node after 3 probes a node, and not 10 |
| 5%, garbage collection | None runs during a seed |
| About 5%, verdicts, views of slots, and asking at each step whether an operation has ended | Each is computed once |

A large gain would need fewer turns of the shipped code, which is what is being tested. After the
executor's rewrite, 800 other seeds took 0.49 CPU-s each on a busier machine, or 14 CPU-hours for 100,000.
