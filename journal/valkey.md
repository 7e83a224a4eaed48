# Valkey as the store

Figures are from a 32-core AMD EPYC VM with Valkey 9.1.0. Other work kept 10 to 14 of the 16 cores
busy throughout, so CPU time says more than rates do.

## Eviction: one hash for a block

Valkey evicts keys one at a time, so no fact that safety needs may lie in a key of its own.

| Layout | Outcome |
|---|---|
| A key for each slice, and a head key that names the write | Safe, and 27% less server CPU at 2 MiB, as `SET` keeps the buffer it read into. But one evicted slice strands seven, a lookup must test eight keys, and a read takes two round trips. Not built |
| A marker key that hides the earlier write | Evicting the marker uncovers a replaced write. Not built |
| **A hash for each write, renamed onto the block's key, which also lists the writes in doubt** | Whatever is evicted goes whole. A read is one round trip: the script names a stamp, and the slice must carry it |

Slices never pass through Lua, which would copy them. For the same reason as above, a retirement
is a function library and not a key.

`tests/valkey/test_library.py` runs the Lua against a model with random evictions. It fails if a
complete write does not hide the earlier one, or if publishing an evicted write keeps it.

## Lost writes: eras

Refusing persistence would turn away Valkey's default setup, and could not cover a file that is
put in place later. Instead a block's state names the server's era, which the first release derived
from the replication id and, in a cluster, the configuration epoch. With a constant era, the tests of a
restart from an RDB and from an AOF fail.

A wrong guess: that the epoch covers every change of a slot's owner. `DELSLOTS` keeps the keys and
`ADDSLOTS` moves no epoch, so a slot that is moved away and back would serve a replaced write. The era
now includes the count of those commands, at 12 us a check.

An era makes a promoted replica safe, but not the old primary, which serves on until it hears of
the failover. Nothing on the new primary can stop that, so replication is refused. The sign is the
backlog and not the count of replicas, which falls to zero just when the primary is cut off.

## An address that returns

An address leads to server A, then B, then A again. A has missed B's writes, and to A that looks like
a quiet minute. The first release had an executor refuse A if it had seen all three steps. An
independent check killed that executor, and its successor served the replaced write. So would any
other replica that started later.

The knowledge has to end up *in A*, where it protects every reader. An executor now says, on each
connection, "another process answered for your slots N ms ago", and A ends its era if the era is
older than that. Ages need no common clock, and make the report harmless to repeat: after a restart
the new era is younger than the old process's last answer, however late the report comes. Naming
the other process instead of its age was the first idea. It fails there: a slow executor's first
report of the old process would wipe what a quicker replica had already stored on the new one.

| Where to keep "the era has ended" | Outcome |
|---|---|
| A key | It can be evicted. If its absence ends the era, one unlucky eviction empties a server; if not, eviction uncovers old writes |
| Delete the keys | `FLUSHALL` takes other users' data, and a scan leaves old writes readable while it runs |
| `DEBUG CHANGE-REPL-ID` | Disabled by default |
| The text of a function library, replaced to end the era | Two executors can both replace it, and the second wipes new blocks |
| **A function library's local variable** | Atomic, never evicted, and losing it starts a new era, which is safe |

Only the last was built. It rests on Lua closures living from one `FCALL` to the next, which held on
9.1.0 through `SCRIPT FLUSH` and `FLUSHALL`, but which Valkey does not promise. If that changed, every
block would miss and every test fail. The price is two ACL rules at the upgrade. The first call on a
server that has run the old script carries its era on: 32 of 32 blocks that aed237f had stored were
read back, on one server and on three.

Three parties can know of a move, and each has a test in `tests/valkey/test_moves.py`: the executor;
its rank, in shared memory that outlives the executor; and, in a cluster, the next two servers, which
are told who answers under each name.

**What no design could close.** Take one server and no rank that outlives the move. A fresh replica
that reaches A sees exactly what it would see had the fleet been idle, and A does too. Whatever misses
there also loses every block at an ordinary restart of the fleet. The same holds while two replicas
each talk to a different server, and for the moment between the return and the first witness's
reconnection. Those need an arbiter, which is what etcd is for. Smaller gaps remain by choice: a
witness gets 0.1 s to answer, and ages are compared on the server's wall clock, so a step back by more
than the era's age hides a report.

## Backups

`valkey-cli --rdb` is a replica for a moment. It left a backlog, so the server was refused for an hour,
and it changed the replication id, so the era ended. The documented fix was a restart, but Valkey
rebuilds the backlog from its snapshot, so with default persistence the refusal came back.

Dropping the backlog check would admit a primary that is cut off from its replica. The command counts
tell the cases apart: a backup sends `SYNC` and names no port, while a replica sends `PSYNC` and names
one, and a restart resets the counts. They are read only while a backlog exists or the id has changed.

## Long offloads

A staged write lived 60 s from its last slice, whatever the rest of its offload was doing, and a
verdict was sent once. Holds now renew the expiry and report a write that is gone, and a verdict is
acknowledged by its reply. Both use the executor's logic for kvpact's own nodes.

## Chains

A run must lie in one hash slot, and its place must choose the slot. Valkey hashes a key's tag with
CRC-16, which is linear, so the 65,536 tags of four letters from `@` to `O` reach all 16,384 slots.
Three letters from an alphabet of 32 reach only half. Plain blocks keep their old keys.

The walk's rules exist twice, in `store/forks.py` and in `walk.lua`. Running them in the executor would
need the fork state to be read and written back atomically, at two more round trips. A test gives both
the same random walks and compares their answers. Whether a block is a fork point lies in the block's
hash, and is carried over when a racing writer publishes the block again.

Valkey cannot evict a run from its tail. A walk renews every block that it passes, but the sampled LRU
still takes blocks from the middle.

A new run avoids the busier of its homes, so the busiest server gets none until its load is next
measured. With a chat about every 17 ms for 8 s on three servers, that lasted up to 0.8 s, and 1.1 s on
kvpact's nodes, and no server got under 29% of the runs (three runs each). A test that ends sooner
must therefore take the load out, and a longer one checks it.

## The client

valkey-py connects, logs in and inspects servers. Slices go by `sendfile` and `readinto` on its
socket, because [the comparison](peers.md) had found a direct client 18-32% faster than the library
that valkey-py derives from.

## Gaps that were closed

**The fixed cost of a batch.** At 4 KiB a server gets about four blocks a batch. The setup check
was about 30 us of each script call, though seven puts in eight only count fields; and each batch
had its own send and two wake-ups. With the check made on first use and one send and report for a
round, run side by side (*once*, 4 servers): executors 824 to 607 us a block, servers 332 to 230.
At 64 KiB the gain was under 10%.

**A fifth of the memory.** A power of two plus a header falls into the allocator's next size.
`experiments/valkey/layouts.py`, *once*:

| Layout | Share of `maxmemory` in slices: 2 MiB, 64 KiB, 4 KiB | Server us a slice |
|---|---|---|
| A key for each slice | 79%, 80%, 78% | 463, 25, 12 |
| One field | 78%, 80%, 78% | 634, 22, 12 |
| **Two fields: all but 32 bytes, and the rest** | **97%, 100%, 95%** | 725, 30, 20 |
| Fields of 256 KiB | 62%, 80%, 78% | 1,552, 22, 14 |

Capacity decides the hit ratio, so two fields won despite their CPU.

**Left:** `HSET` copies each value into fresh memory, which is most of a server's time at 2 MiB, and
small slices pay for a hand-over between two Python threads.

## What the fault runs found

- A cluster's server answers a keyless script during the 2 s that it waits after starting, so it was
  admitted and then failed offloads. The script now checks the cluster's state.
- `--if-absent --faults random:2` broke promise 3: after a partition, offloads of a shared prompt
  stayed open for 3 s. Claims could be overtaken once they were old, but each overtaker was a fresh
  rival for the rest. The bound is now on the waiter's own time.

## The first release's speed

Commit f749a69, 16 cores of an otherwise idle machine, 2 replicas of 8 ranks, plain keys, medians of
three runs of `python -m benchmarks.compare`. In two of three earlier 2 MiB runs, on busy cores,
timeouts kept Valkey from filling.

| Slice | kvpact's nodes: blocks/s, CPU-s/GB | 8 Valkey servers |
|---|---|---|
| 2 MiB | 1,209, 0.77 | 517, 1.46 |
| 64 KiB | 16,087, 1.8 | 5,174, 5.3 |
| 4 KiB | 35,685, 13 | 12,038, 38 |

## Racing `if_absent` writers

An outside check saw two racing offloads of the same placed keys both end as `stored`. A claim was
overtaken after 0.4 s even if the rival's write was complete, and the overtaken writer could still
complete. Revoking the loser's claim is not enough, since a claim is a key and can be evicted. So a
write is judged again at the moment that it completes, from the block's own state: it ends as `hit`,
waits for the rival's verdict, or fails. The waits are the native node's (`rivals.lua`).

Both can still be `stored` if the first verdict takes over 7 s, after which a write counts as orphaned.
Waiting longer would break promise 6. Writes are ordered by completion, so the late verdict finds its
write replaced and changes nothing.

## Hash slots that move

A write whose slot moved between its put and its verdict was lost although it was `stored`. Sending
the verdict to the new owner does not help by itself: the block's state names the old server's era,
and the new server ended its own era on being given the slot, which lost all its other blocks too.

| Option | Outcome |
|---|---|
| Accept any era in an imported slot | Revives what the source had loaded from an old file. Not built |
| A key in each slot that names its era, and migrates with it | Only the source knows whether that key still counted. Not built |
| Carry over only the writes whose verdicts are owed | Needs the same record for each slot, and saves less. Not built |
| **The source bequeaths the eras that counted in the slot, and executors carry that to the heir** | Without the bequest the slot starts empty, so every failure is a miss |

The heir takes a bequest only if no copy can be stale; see [below](#old-copies-of-a-slots-keys).

In a half-migrated slot a write and its block can be on different servers, so no script can publish
it. Retrying until the migration ends would lose the verdict if the executor closed first. It is left
as a key on the new owner instead, and the next reader of the block applies it.

A redirect used to break the link, and a migrating server was refused whole. Now only that slot's
blocks fail. `valkey-cli --cluster reshard` of up to 1,500 slots from two servers to a third kept 2,000
of 2,000 blocks, key by key and atomically, idle and under rewrites (*once* each).

The library's time for a block's whole life (two ranks claim, put and get; a walk and a publish) went
from 56 to 60 us on one server and from 97 to 99 in a cluster, and to 105 once a slot has moved, since
Lua then works out each key's slot. These are medians of 300 alternating rounds. Whole runs, three of
each on three busy cores, could not tell the two apart:

| Blocks/s | Before | After |
|---|---|---|
| One server, 4 KiB | 8,000, 5,359, 5,365 | 9,051, 4,693, 4,636 |
| Three servers, 4 KiB | 3,770, 3,531, 4,287 | 3,627, 4,486, 3,062 |
| One server, 2 MiB | 228, 306, 257 | 250, 291, 319 |

## Old copies of a slot's keys

An abandoned migration leaves copies on its target. The first guard compared the source's count of
`SETSLOT` calls with the layout. The wrong guess was that only one odd sequence could fool it. Nine
cases in `tests/valkey/test_migration_model.py` served a replaced write, and so did seed 16 of its
random test. `MIGRATE` needs no `SETSLOT` on the source at all, so during another slot's move every
count is that of an ordinary reshard. A copy can also be sent back to its owner, or be outdated by a
third server while the first is not called.

| Option | Outcome |
|---|---|
| Count more, on both servers | No count names a slot. Not built |
| Bequeath no slot that was written after any `MIGRATE` | Safe, but a reshard under load keeps almost nothing. Not built |
| List the blocks written since, until all servers are found free of copies | Unbounded while one is silent. Not built |
| **Relabel a slot's keys before writing there, and have all servers vouch for a bequest** | Counts now say only that *some* key was sent or received |

| Rule | What it stops |
|---|---|
| After any key was sent, a slot is relabelled before its next write | Without it, that write forfeits the slot's bequest |
| A bequest dates from when no copy bore its label, and no server may have written in the slot since | A detour or round trip that the giver missed, and a late copy at the heir |
| A server that vouches takes no write in the slot for 2 s, and the heir must act within those | A carrier that stalls |
| When keys arrive, slots whose label a copy may bear start empty | A copy that comes home |
| A count of `FCALL` that falls behind the library's own ends the era | `CONFIG RESETSTAT` |

Each has a test that fails without it. The random test is weaker than those: in 500 seeds it found
the missing vouching, but not the missing check of the heir's writes, arrivals or dates. Two more
measures only keep blocks. A heir serves nothing in a new slot for up to 2 s, so that no write
forfeits the bequest, and a giver relabels its other slots in the background, so that it can later
take keys. Relabelling touches every key, which costs the LRU order.

`valkey-cli --cluster reshard` of 1,500 slots from two servers to a third, under random rewrites of
16-byte blocks on three busy cores, *once* each:

| | Blocks kept | Stored/s before, during | Offloads failed meanwhile | Reshard |
|---|---|---|---|---|
| Counting, 18 keys a slot | 300,000 of 300,000 | 33,521, 20,422 | 0.06% | 12 s |
| Relabelling, 18 keys a slot | 300,000 of 300,000 | 35,685, 13,570 | 0.05% | 22 s |
| Relabelling, 122 keys a slot | 2,000,000 of 2,000,000 | 24,840, 7,263 | 11% | 69 s |

With no move, the library's time for a block in a cluster went from 48 to 56 us (medians of 300
alternating rounds of 8 blocks).

The last row's failures were writes beyond a call's allowance of 5,000 relabelled keys: every `MIGRATE`
outdates every slot's label, so nearly each write relabels its slot. Such a write now asks again, for
up to 0.4 s. The same reshard on four busy cores, *once* each, kept every block:

| | Offloads failed | Stored/s before, during | Slowest offload | Reshard |
|---|---|---|---|---|
| Failing at once | 10.5% | 29,582, 4,226 | 0.11 s | 116 s |
| **Asking again** | 0.02% | 20,499, 3,251 | 0.13 s | 133 s |
| The same, and reading only the layout's changed ranges | 0.02% | 37,275, 3,686 | 0.15 s | 112 s |

The third halves a look at the layout, from 0.67 to 0.35 ms, but that is 2 s of a giver's 79 s in the
library, so it was dropped. The rate stays low: each giver relabelled about 10 million keys. Only a
record of single blocks in the bequest would avoid that.

**Left:** two servers that both believe they own a slot; keys put back with a plain `RESTORE`;
a wall clock that steps back; and a reset of the statistics that another program's `FCALL`s hide.

## An atomic migration that fails

The source was refused until it was restarted, which broke promise 6. The danger is real: Valkey's
`cluster_migrateslots.c` lets a source cancel, or time out, after it has told the target to take over,
and it then serves on until gossip arrives. Of 217 exports that were cancelled at a random moment, the
target had taken over in 18.

| Option | Outcome |
|---|---|
| End the era and serve on | The source's new writes and the target's replace each other unseen. Not built |
| Wait some seconds for gossip | A cut bus or a paused target outlasts any wait. Not built |
| Tell from the source's record that it never granted the takeover | A cancelled job records no earlier state, and a failed one only a message. Not built |
| **Keep only those slots in transit, until the target concedes them** | The source's other blocks stay |

The target concedes if its import can no longer take over and it holds the source for the owner. That
it does not own the slots itself is not enough, as it may have passed them on. They start empty, since
it may also have had them and lost them again. Each of the three rules has a test that fails without it.
In the outside check's scenario, offloads were stored on every server again after 0.7 s.

**Left:** the slots wait while the target is down, until `CLUSTER FORGET`. A source that restarts, or
whose log of migrations is trimmed, before the target has spoken no longer knows of the danger.

## A verdict that comes late

On busy cores, 3 of 85,000 reloads right after `stored` missed as `rival_write`. A node's readers wait
0.25 s, but its verdicts are written by the executor's loop. Here they pass through a link's thread,
and readers waited 0.2 s. Two more faults came to light. A reader judged its time when it read an
answer, which on busy cores could be an old one. And nobody waited once a write had been complete for
1 s, though a longer offload's verdict was still to come.

Readers now wait 0.8 s, for as long as the writer's holds show it alive. At 1 s their lane would count
as stalled. Such a wait made the server look slow, so the watch passes over a deferred read. The price
is that a reader of a dead writer's block waits 0.8 s for its miss, during 2.25 s. Reporting `stored`
only after the server has the verdict would close the gap, at a round trip for every offload. It was
not built.

Waiting readers fill their lane, and each that queued behind them began its own 0.8 s. So 400 reads of
a dead writer's blocks took 2.3 to 2.4 s. The wait now counts from when a read was queued. A waiting
reload also fetched the hidden write's slices with each question, and now only asks.

## What is left of the weaker promise 2

Closed: moved and given slots; the day's expiry, which is now ten years, as the `volatile-*` policies
need some; and the seventeenth rival, which displaced the stored write.

| Still a miss | Why |
|---|---|
| A restart with persistence | Nothing in a file says that no write came after it, and a server cannot tell which file it was given |
| Lost functions | The era lives there because a key could be evicted |
| Slots added or deleted by hand | Keys outlive `DELSLOTS`, and the command counts do not say which slot it was |
| A slot on its way, or just gone | Its keys are on two servers, and a batch belongs to one. The first redirect has the executor read the topology |
| Eviction of a new block | Valkey chooses the victim. Keeping a floor would mean running eviction in Lua, against `maxmemory` |

## A paused server that seemed to make progress

An outside check saw completions of up to 2.43 s. The suspects were the topology, loading the library
and redirects; the first runs on a thread that nothing waits for, and the second lies inside one timeout.
The cause was counting acknowledged bytes as progress. On loopback the window grows to 33 MB, and a
paused server's kernel filled it at 2 MB for each delayed acknowledgement, for up to 0.8 s. That put
off the timeout, and as a "harmless delay" also raised it to 1.5 s.

| What counts | An offload of 32 MiB to a paused server, 16 runs |
|---|---|
| Acknowledged bytes | 1.05 to 2.31 s |
| The same, less a trickle after a full window | 0.67 to 1.80 s |
| **How far the window's end moves** | 0.51 to 0.85 s |

The second was a wrong guess: the late trickle is real, but the slow filling before it costs more.
Counting only replies to pings was not tried, since small slices share one link with them.
