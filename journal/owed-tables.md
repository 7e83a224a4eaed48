# Tables that drop their oldest entry

A bound on a table protects memory. But three bugs had one cause: the entry that went was something that another party still counted on
([K1183](bugs/K1183-erase-forgets-a-node.md), [K1186](bugs/K1186-returning-node-lacks-verdicts.md), [K1345](bugs/K1345-trustee-drops-owed-verdicts.md)).
The rule since then: **what is owed ends only by delivery or the operator's word, and a full table refuses new work.**

To find the others, `src/kvpact` but for the harness was searched for `maxlen`, `popitem`, slices from the end, and lengths compared with a limit. Each verdict below comes from reading the place where the table drops,
and not all that reads it. Only those with an id have a test. A table that is bounded in some other way, or in C or Lua, may have been missed.

## Owed, and no longer dropped

| Table | Was | Now |
|---|---|---|
| A node's fixed lists (`serve/lists.py`) | The latest 16 | One stays while it alone names a node |
| Verdicts left with a node (`serve/entrusted.py`) | The latest 1,024 | One stays while a node lacks it. Beyond 65,536, new ones are refused |
| An executor's undelivered verdicts (`transfer/verdicts.py`, `trustees.py`) | The latest 1,024 | No limit by count |
| Moved nodes' addresses (`map/relocations.py`) | Until etcd answered | Until a map has them ([K1206](bugs/K1206-moved-node-misses.md)) |

Refusing at 1,024 verdicts was weighed and not built. One node that is dead for good would have filled the table, and every later verdict would have been lost in place of the oldest.

## Owed, and still dropped

| Table | Limit | What is lost |
|---|---|---|
| An executor's undelivered verdicts | 10 minutes | A verdict that no node has taken (K181) |
| Each identity's model (`serve/identities.py`) | 1,024 | `retire --model` leaves that identity's bytes ([K1347](bugs/K1347-node-forgets-an-identitys-model.md)) |
| SGLang's pages that outlast an expiry, their requests' arrivals, and their retentions (`sglang/outlasting.py`, `terms.py`) | 65,536 each | An answer's warning, an erasure's hold on a late backup, a request's `retain_s` ([K1346](bugs/K1346-sglang-forgets-pages.md)) |
| Stand-ins that await a verdict (`copy/service.py`) | 8,192 offloads | That node is not told, so a second copy stays in doubt. The first is unharmed |
| Drained nodes (`map/shares.py`) | 4,096 | `erase` no longer says to destroy that node's files, and it could join again |
| Maps of stores of other names (`node/agent.py`) | 4 | After four wrong names in a row, a node has lost its own store's map, and cannot put it back into an emptied etcd |

## Owed, and replaced by a safe summary

| Table | Limit | Summary |
|---|---|---|
| Absent nodes (`map/shares.py`) | 4,096 | One absent node stands for all earlier ones, and holds up bans |
| Eras that a new list inherits (`serve/inheritance.py`) | 64 | One era for all tenants |
| Ended epochs (`agreement/endings.py`) | 16 | The highest serial that may be forgotten |
| Blocks that wait for a drive (`disk/writer.py`) | 4,096 offers | A flag, for which memory is swept again |
| Watched places (`serve/inventories.py`) | 256 | The watch is ended |
| Maps to send differences from (`map/differences.py`) | A few | The whole map is sent |

## Not owed

| Tables | Why |
|---|---|
| Failed calls and missed names (`agreement/{pairing,log,calls,missed}.py`, `executor/gathering.py`, `replica/roll_call.py`, `ipc/unpaired.py`), calls that are due early | They let a late rank fail at once. Without an entry its call finds no partners, and ends by its timeout |
| Unused tickets (`agreement/saved.py`) | They only prove that a predecessor never joined, so without one a member knows less |
| Failed offloads (`index/index.py`), and abstentions (`volume/directory.py`) | A late write of a forgotten one gets no positive verdict, and stays in doubt |
| Offloads passed on in doubt (`node/handover.py`) | Its limit is that of the orphans that a node can hold |
| Names for the check of reuse (`client/names.py`) | The manual states the limit |
| SGLang's found and new pages (`sglang/pages.py`, `weights.py`), vLLM's media names (`vllm/media.py`) | A forgotten one misses, is not stored, or is refused |
| Fork points, marks, twins, lineages and shortcuts (`serve/fork_points.py`, `memory/forks.py`, `executor/matching/`, `transfer/shortcuts.py`) | Hints for a search, which are learned again. Until then a match may be shorter (K16) |
| Idle tenants, uses of identities, accounts of eviction, sampled gains | Names and statistics. Quotas and eras are in the log |
| Rates, round trips, trials, judged names, checked peers, recent blocks for shedding (`node/link/`, `serve/trials.py`, `replica/`, `client/shedding.py`) | Measurements, which are taken again |
| Unproven and silent links (`net/acceptor.py`, `serve/clients.py`) | The link is closed, which its caller sees |
