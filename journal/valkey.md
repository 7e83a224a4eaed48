# Valkey as the store

Figures are from a 32-core AMD EPYC VM with Valkey 9.1.0. Other work kept 10 to 14 of the 16 cores
busy throughout, so CPU time says more than rates do.

Eras, labels and the refusal of replicas are gone: see [valkey-write-once.md](valkey-write-once.md). This page has the reasons for the
rest, and what those cost. Its sections on hash slots and failed migrations describe 0.3 and 0.4.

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
block would miss and every test fail. The price is two ACL rules at the upgrade.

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

## Connections that the server closes

With `timeout 1`, the link for offloads is idle while a replica only reloads. Its close counted as the
server's failure: 1,139 of 1,615 steady reloads missed in 20 s (3 ranks, 1 MiB, busy machine, *once*),
and now 0 of 1,314.

| Option | Outcome |
|---|---|
| Ping every idle link twice a second | 7,700 pings a second on each server from 240 replicas, and a paused executor still loses its link. Not built |
| Send a job again if its connection turns out closed | The link cannot tell whether the server ran it. Not built |
| **Check a connection that was idle for 0.5 s before using it, and reopen it to the same process** | One round trip more after a pause, and nothing is sent twice |

## One ACL for Valkey 8 and 9

`CLUSTER GETSLOTMIGRATIONS` came with 9, and 8.0 refuses a rule that names it. It is in `@admin`, so the
only list that both accept grants all of `CLUSTER` less some names, and on 9 that would let an executor
migrate or flush slots. So the manual gives that one rule for 9 alone, and a user that lacks it there is
refused with the command's name. The tests pass on Debian's 8.0.1, but for those that need 9's commands.

## Racing `if_absent` writers

An outside check saw two racing offloads of the same placed keys both end as `stored`. A claim was
overtaken after 0.4 s even if the rival's write was complete, and the overtaken writer could still
complete. Revoking the loser's claim is not enough, since a claim is a key and can be evicted. So a
write is judged again at the moment that it completes, from the block's own state: it ends as `hit`,
waits for the rival's verdict, or fails. The waits are the native node's (`rivals.lua`).

Both can still be `stored` if the first verdict takes over 7 s, after which a write counts as orphaned.
Waiting longer would break promise 6. Writes are ordered by completion, so the late verdict finds its
write replaced and changes nothing.

Those 7 s used to count from the writer's last hold. A replica that has lost its majority holds without
end, so no other could store that prompt, and each match of it waited 0.8 s. They now count from the
writer's last claim or slice: at 8 s a healthy replica stored the prompt, and its match took 6 ms.

An abort can also overtake its write's slices, which come on another link. The write then became complete
with no verdict to follow, and hid the stored one. The library now remembers its latest 16,384 aborts.

## Hash slots that move

Release 0.2 kept blocks through a reshard. Each slot had a label, a server relabelled a slot's keys
before writing there after any `MIGRATE`, and executors carried the label to the slot's new owner once
every other server had vouched that it had not written there. Late verdicts were forwarded too. That
was about 500 lines, and the hardest argument in the backend. Its first form, which counted `SETSLOT` calls,
served a replaced write in nine hand-made cases: `MIGRATE` needs no mark on the source, and a copy that
an abandoned migration leaves can be sent back or outdated by a third server. It was slow as well:

| `valkey-cli --cluster reshard` of 1,500 slots under rewrites, 0.2, *once* each | Blocks kept | Stored/s before, during | Reshard |
|---|---|---|---|
| 18 keys a slot | All 300,000 | 35,685, 13,570 | 22 s |
| 122 keys a slot | All 2,000,000 | 20,499, 3,251 | 133 s |

A range of kvpact's own nodes starts empty when it changes owner, so Valkey's slots may too.

| Option | Outcome |
|---|---|
| Labels that are handed on | Commit d101ca9. Keeps every block |
| Empty only the slots that moved | The library runs only when called, and no count names a slot. It would need the labels again. Not built |
| End the era when the server's own line of `CLUSTER NODES` changes | Spares the servers that `valkey-cli` merely informs. But a slot can be marked, taken, written and given back between two calls, and the line is then as before. Leaving `SETSLOT` out of the signs serves a replaced write in that test |
| **End the era at any sign: nine commands' counts, the epoch, the list of atomic migrations** | One comparison. A reshard key by key empties the whole cluster, and an atomic one its two servers |

One more rule is needed: a source serves no slot that is on its way out, as its target may have taken
over. And a count of `FCALL` that falls behind the library's own shows `CONFIG RESETSTAT`, after which
the other counts could climb back to what they were. Each rule has a test in
`tests/valkey/test_migration_model.py` that fails without it. Two of them at first passed without their
rule: Valkey itself refuses a key that a migrating slot lacks, and another sign hid the reset.

The backend went from 2,688 lines to 2,207, and its Lua from 980 to 616. We had hoped to delete two more
parts. Without [the target's concession](#an-atomic-migration-that-fails), a cancelled migration leaves two
servers serving one slot. The record of visits guards against [an address that returns](#an-address-that-returns),
which no slot's move is involved in.

**Left:** two servers that both serve a slot, because it was moved by hand without a mark on the source;
keys put back with a plain `RESTORE`; and a reset of the statistics that another program's `FCALL`s hide.

## Blocks that 0.2 stored

The era lives in a library's variables, and the library's name is a hash of its code. So any change of
the Lua would empty every server at the upgrade.

| Option | Outcome |
|---|---|
| Go on calling the old library where it is loaded | No fix would reach a server until its functions were flushed. Not built |
| Believe the label of any stored block | It may be of an era that has ended. Not built |
| **Have the old library begin an empty write in each slot, and read its label** | Needs no new permission, and covers slots that 0.2 had relabelled |

The new library looks at its signs first, and takes labels only while that first era lasts and has no
write. So a move in between is not missed. With real executors of both releases, 600 of 600 plain and 600
of 600 placed blocks were read back on one server, on three, and on three that 0.2 had resharded; 0.2
still read them afterwards. The first `wait_ready` on three servers took 0.85 s against 0.4 s (busy
machine, *once*). The like carry-over from 0.1's script is gone.

## An atomic migration that fails

The source was refused until it was restarted, which broke promise 6. The danger is real: Valkey's
`cluster_migrateslots.c` lets a source cancel, or time out, after it has told the target to take over,
and it then serves on until gossip arrives. Of 217 exports that were cancelled at a random moment, the
target had taken over in 18.

| Option | Outcome |
|---|---|
| Wait for a later pong from the target | Its grant may still be in a socket's buffer, and third servers' gossip also sets that time. Not built |
| End the era and serve on | The source's new writes and the target's replace each other unseen. Not built |
| Wait some seconds for gossip | A cut bus or a paused target outlasts any wait. Not built |
| Tell from the source's record that it never granted the takeover | A cancelled job records no earlier state, and a failed one only a message. Not built |
| **Keep only those slots in transit, until the target concedes them** | The source's other slots go on serving |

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

Closed: the day's expiry, which is now ten years, as the `volatile-*` policies
need some; and the seventeenth rival, which displaced the stored write.

| Still a miss | Why |
|---|---|
| A restart with persistence | Nothing in a file says that no write came after it, and a server cannot tell which file it was given |
| Lost functions | The era lives there because a key could be evicted |
| A reshard, or slots added or deleted by hand | The command counts do not say which slot it was |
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
