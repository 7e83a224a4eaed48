# Agreement: one leader an epoch, sealed by Paxos

## The problem

All ranks must report the same verdict, counting what a rank reported just before it died. Two-phase
commit blocks when its coordinator dies, and the store cannot arbitrate, because ranks must agree on
`failed` while it is down. So verdicts need a majority before anyone reports them.

## Options

These were compared on paper. Only the last was built.

| Option | For | Against |
|---|---|---|
| Paxos for each operation | No leader | State and recovery for every open operation, and no batching |
| Multi-Paxos or Viewstamped Replication, with repeated takeovers | Well known. It keeps deciding with a rank away | All it can then decide is `failed`. It needs ballots on entries, log repair, watermarks to bound the log for a sleeping rank, and still a separate epoch change for restarts |
| One leader an epoch, sealed by single-decree Paxos | See below | A short fault fails all operations in flight, and rank 0 always leads |

No positive verdict is possible without every rank, so a replica with a rank in doubt has nothing
useful left to decide. The survivors agree once on where the log ends, refuse work, and form a new
epoch when all are back. That gives:

- Logs that never diverge. Each is a prefix of the one leader's, so there is nothing to repair.
- A bounded log. A rank that is 1 s behind ends the epoch.
- One path for takeover, restart and epoch change.
- A rank in doubt about one epoch at most, because the next needs its fresh ticket. A successor
  executor needs only the last epoch's log, and its peers still hold it.

## What checking it found

The first version was read closely, simulated and modelled. None of that found a way to two
verdicts. It found these:

| Flaw | Found by | Change |
|---|---|---|
| After one rank skipped calls without ids, blocking callers stayed apart. With two calls skipped, none of the next 18 was stored in any of 4 seeds | Reading how SGLang calls, then `simulation/blocking.py` | The leader alone expires offers. A rank that comes to a call which failed without it waits a quarter of the timeout. Skipping k calls now costs k more |
| A rank that sent heartbeats but acknowledged nothing let the log grow without bound | Looking into slow completions in the simulation | The leader ends the epoch when an entry has waited 1 s for any rank |
| With a node sick, each rank's no vote took its own log entry: up to 16 for one operation, each sent to every rank | The simulation's bound on the log, seed 116042 | The leader remembers a failure from when it appends it, not from when it commits |
| With 1 or 2 ranks, one dead executor left operations `undecided`, although the verdict could be known | Reading | Half of the ranks may seal once the other half is known to be dead. A lone rank's successor says `failed` |

Failing a latecomer at once was considered and dropped. A latecomer looks just like a new call with
the same keys, so a retry would fail on that rank, time out on the others, and set up the next
failure.

The half quorum is safe because half of the ranks meets every majority, and two halves cannot each
have outlived the other. Spin confirms it at 2 and 4 ranks, and finds the split when the proof of
death is left out.

The simulation also found a flaw in the store's index, in 3 of 10,000 seeds. A small node filled up
with staged writes whose verdicts were lost with their links, and refused all offloads until they
expired 10 s later. A node that needs room now gives such writes up after 2 s.

## Slow links and the 2 s bound

In the first 10,000 seeds, 8 broke the 2 s bound on completions. One rank lost packets for seconds
without ever being silent for a whole second, so every hop of an operation waited for it, for up to
3.1 s. We first judged that unavoidable and loosened the check to 4 s. That was wrong: the
check was right, and the protocol had to change.

| Option | Seeds that fail at 2 s | Cost |
|---|---|---|
| A deadline on whole operations | Not built | Fails a healthy 1,500-block reload on a busy machine |
| End the epoch when an entry is unacknowledged for 0.5 s, not 1 s | 2 of 15,000, both with the leader slow | Any stall of 0.5 s fails the replica's open work |
| End it when an operation is 1.3 s old and a round trip has lately passed 0.3 s (d101ca9) | 0 of 10,000; the longest wait is 1.4 s | A long operation fails if the ranks stalled for a moment, even before it began |
| End it when any operation is 1.35 s old | Not built here | Fails long reloads, and ranks that lag within a longer `peer_timeout_s` |
| Add up the time for which a peer's news is over 0.3 s old. End it at 0.7 s of that, if an operation is 1 s old | 9 of 3,600 that had only slow, lossy or paused ranks | Misses hops of 0.2 s, and a named offload takes ten |
| **The same from 0.2 s, and at 0.8 s** | 3 of the same, all with hops of 50 ms and lines of offloads of one key. 0 of 3,600 without such lines; the longest wait is 1.83 s | An idle executor must wake for its heartbeat on time |

A slow rank and a rank with much to copy look alike in their votes, but not in their round trips.
Each side echoes the other's timestamp, so no two clocks need agree. We first had followers compare
one-way delays with the quickest seen. But an executor's clock stands still through a long pause, so
after one hiccup the leader would have looked late for half a minute.

**Starved cores** look like slow links. With 48 ranks on three cores of a busy machine, offered 6,000 blocks a second,
every follower took the leader for lagging, and forming a new epoch took 4 s. Ranks now say when they wait for cores,
and then only silence counts. That replica keeps its epoch at 2,000 blocks a second, several times what it carries. At
6,000 the leader is silent for a whole second, and the epoch still ends.

**A rank that is just too late.** The leader heard of a call up to a tick and a hop after it was made, so it let in
ranks that were 1.02 s late, whose own waits then passed 2 s. A second deadline for nearly late calls covered that.
Now a report says how long ago its calls were made, and the timeout counts from then. Such a rank is simply refused,
and one that is within a tick and a round trip of the limit may be too.

## What the simulation is weak at

Random faults seldom land inside a seal. A planted "restarted rank votes" showed as two verdicts in
1 of 1,000 seeds, and in 4 once faults were aimed at seals and bare majorities. A seal that forgets
an earlier ballot's choice was not caught in 1,000 seeds. Spin finds it in about 1,400 states, and a
transcript test now pins it in the real code.

## Fewer messages a round

Once every request began with a match, a round was paid twice. The leader spends 28% of its time in
sends, about 19 µs each, so we sent each entry first to a bare majority, and to the rest with its
commit: 22 messages for 28. We also looked again at the 0.5 ms sleep that gathered votes.

Blocks a second at 4 KiB, one replica of 8 ranks on an otherwise idle 8-core VM, single runs of 3 s:

| | 16 blocks, 2 open | 16 blocks, 8 open | 128 blocks, 2 open |
|---|---|---|---|
| 761cc8d | 11,845 | 16,036 | 56,064 |
| A bare majority first (`experiments/agreement/thrifty-quorum.patch`) | 11,585 | 15,171 | 55,794 |
| That, and no sleep | 11,744 | 23,503 | 56,749 |
| That, and submits always ring | 12,165 | 25,879 | 52,565 |

The bare majority gained nothing there. On a second, slower VM it gained 6-16%, but that machine
drifted by as much between runs. It would make one slow follower cost a whole tick, so it was dropped.
The sleep went: a third of the cores were idle, and it lay on every hop. Submits ring unless the work
is large.

The invariants are now asserted. A fuzzing peer then ended the executor, so `Member.contradicts` checks
a message against them first, and such a peer loses its link.
