# A fixed expiry on Valkey, beside replicas that still shorten

## The problem

On Valkey, "the earlier of two expiries holds" needed an index of names on each server, debts and blankets for absent servers, and a wait for snapshots.
It still left a wrong answer ([K860](bugs/K860-valkey-crash-undoes-earlier-expiry.md)) and two losses (K877, [K883](bugs/K883-debt-ends-later-writes-of-0-10.md)). [The rule](fixed-expiries.md) that a write's expiry never changes ends all that.

The new check is one step of the library: it compares the found write's end with the server's clock plus `expire_s`. The call touches no other server, and adds nothing to the log.

The hard part is the roll. A node can decide what to answer a replica of 0.11. Valkey cannot: that replica loads its own library, and confirms whatever that library finds.

## Options

| Option | Why not |
|---|---|
| Obey 0.11's entries only for old writes | Its `hit` for a new write would be confirmed, and a backup would then serve that write late |
| Load a library that refuses under 0.11's name | It breaks that release's links, and it cannot stop debts, which the replica makes by itself. To answer a search by name truthfully it needs the index again. To refuse all searches fails new blocks too, and the engines of 0.11 repeat a refusal without end |
| Obey the entries for all writes, and do no more | 0.11 finds a block's writes at other places by an index, which has only the keys that its own library has made or scanned. And it searches only if the log has a longer life for the tenant. In a test with a real replica of 0.11, leaving out either of the two steps below left the write alive after a confirmed `expire_s=0` |
| Make 0.11 scan again after each new write | A large server would never finish, and 0.11 takes such a server for absent, which leads to blankets |
| **Obey the entries, and keep 0.11 informed** | Chosen |

So in a store where 0.11 has used `expire_s`, a new replica enters its writes' lives, and sends each `stored` verdict through 0.11's library first. That stops once the upgrade is finished and that library is deleted.
A store that has never had an `expire_s` under 0.11 pays one small question with each batch of slices, as it did under 0.11, until `kvpact upgrade`.

We had hoped for a reader that only reads. But a blanket stays open until someone closes it, and an open one refuses longer writes in its hash slots. Its maker may be gone, so new replicas close it once its servers answer.

## What it leaves

- While replicas of 0.11 run, they keep K860 and K877, for new writes too.
- 0.11's search does not see a new write whose verdict has yet to reach its server. Nor does it see one that is published just as the store's very first `expire_s` makes it scan.
  No request of that library notes a key without changing it.

## Tests

`tests/valkey/test_beside_0_11.py` runs the real releases 0.10 and 0.11. `tests/valkey/test_entries_of_0_11.py` gives the library each kind of entry.
