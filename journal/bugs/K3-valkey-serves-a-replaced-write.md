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

**What is left.**

- A lone server's address goes to B and returns, and nobody who saw B is left. The server and a new replica see
  exactly what they would had the fleet been idle, where the replica must hit. The same holds for up to 3 s while
  old links still lead to A. Only a record outside both could tell, such as a process id in the address, and then
  each restart of a server would need a new configuration.
- A slot is taken by hand from a server that is paused or cut off and marked as failed, and later handed back
  without that server's hearing of either. Never passing over a failed member would close this, and would keep every
  restarted server out of use for as long as any one machine is down.
- `RESTORE` from a backup's file and then `CONFIG RESETSTAT`, with no call of the library between them. That leaves
  the same counts as the reset alone, which must keep the blocks.
- A clock steps back by more than the era's age and by less than the time between two calls. Valkey shows no other clock.
