# K3: Valkey serves a replaced write, in seven ways

**Found by** the project's own notes, and shown on real processes by an independent test of Valkey as the store.

**How it showed.** A reload gave the older of two stored writes.

**Cause and fix.**

| Way | Cause | Fix |
|---|---|---|
| The source of a failed migration restarts, or its log is trimmed. A slot is moved by hand with no mark | Two servers both owned a slot, and each trusted its own view | A server serves a slot only once every other has yielded it (`handover.lua`). Of two owners the higher epoch gets it, as in Valkey. This replaces the target's concession |
| A witness is silent for 0.1 s | The server was used without its word | Every member hears of a process when that takes its slots. A connection needs the word of one, and asks on until it has it |
| `RESTORE` by hand | It was no sign | One that succeeds ends the era, on a lone server too |
| Other programs' `FCALL`s hide a `CONFIG RESETSTAT` | Only that count showed a reset | The library leaves one rejected `TIME` among the counts, and looks for it |
| The server's clock steps back | A report's age was compared on it | After a step that the library sees, any report ends the era |
| Old links lead to A, and new ones to B | A replica never dialled again | It dials every 1 to 3 s, and leaves a process that no longer has the address |

**Test.** `tests/valkey/test_migration_model.py` and `test_moves.py`. The model also fails without the relabelling, the
mark, or the voiding of tickets.

**Cost.** A server that has restarted, or is given slots that nobody yields, waits for a silent member until the
cluster marks that one as failed (15 s by default). A server is not connected to while all other members are silent.
Any program's `RESTORE` empties a server. A lone server reads `INFO commandstats` at each check, and is dialled by
each rank every 1 to 3 s.

## The five cases that 0.5 left

Each had an argument that two runs cannot be told apart. The arguments for the first and the fourth hold, so there the
default now misses. The others overlooked state that can be kept.

| Case | Fix | Cost |
|---|---|---|
| A lone server's address returns with no witness | Terms, as for a node (`term.lua`). Executors' dials stand in for the server's own. Plain keys end with a term, and the next takes none until any other server's has ended | Behind a name, a proxy or a NAT, plain keys are lost if no replica dials for `TERM_S`. A first replica waits `NEWCOMER_S`, and so do plain offloads after a restart. A small fleet dials about three times a second. Without `client\|info`, a NAT that keeps the port passes for the server's own address |
| Old links lead to A, and new ones to B | The same: A's term ends before B takes a plain key | The same |
| A slot is taken from a failed server that still runs, and handed back | Whoever takes slots with no label tells all members whom it has passed over, a forgotten member too. That is testimony like any other, and empties the server. Followers listen for it, and a link that has been unused for 10 s asks before it works | A member that was failed while another restarted is emptied on its return. Two dials before such a link's first job, which fails if no other member answers |
| `RESETSTAT` hides a `RESTORE` | A harmful backup is older than a write, and that write's call sees its signs. So a reset ends the era only if there is such a write (`restores.lua`). A cluster relabels instead | A reset empties a lone server that has had plain writes and a backup, a snapshot, an upgrade or an earlier reset |
| The clock steps back unseen | An era is also dated by the executors' wall clocks, and by each machine's monotonic one. The longest age counts | After a restart, a replica whose wall clock is ahead by more than the downtime empties the server once more |

Not built: never passing over a member that may hold the slot. It needs a record of each slot's possible holders that
survives restarts, and leaves a dead machine's slots unserved. Also not built: terms for a server's own IP address. They
would lose plain keys at each redeployment of the simplest setup.

**Test.** `tests/valkey/test_terms.py` and `test_moves.py`.

## A machine as a witness

The arguments below were checked again. They hold for fresh machines, but had overlooked that a machine outlasts its ranks.
Each executor now notes in the cache folder which processes it has met at the URL (`sightings.py`), and the next one there tells a
server once of another that was met in its life. Behind a lone server's name the term does that, and spares placed keys.

**Test.** `tests/valkey/test_moves.py` and `test_sightings.py`.

**Cost.** A small file for each boot and network namespace. So it does not help a new container.

Here the default still hits. To miss, the first case would drop plain keys at every redeployment against a server's own IP
address, and the third against nearly every cluster. The second has no gap to go by.

**What is left.** The first three have tests in `tests/known_bugs/test_valkey.py`.

- A lone server's own IP address moves away and back, and no rank or machine that saw the other server is left. A node's kernel would
  tell it. Valkey shows nothing, so the run equals an idle fleet.
- Replicas keep reaching A while the address leads others to B, and none of them meets both. Each sees a healthy store.
- A seed leads to another cluster and back, with no such witness. Terms would need a second label for each slot, and dials of the seed.
- With `cluster-node-timeout` under 10 s, or a `CLUSTER FORGET`, a slot can be taken and handed back within the 10 s. An idle
  link then serves until some follower has heard of it, which takes up to about 3 s.
- A step of the clock can still hide a gap between two dials, if it equals that gap to within a term.

**How it ended.** With [write-once blocks](../valkey-write-once.md) no write is replaced, and an exact key gives its own or a
miss. `tests/valkey/test_moves.py` has every move above.
