# Bans that a node got under another list

## The problem

A fixed list is a store, named by its addresses, and has its own log. A node that has been in two lists has both logs, and obeys both. The other nodes did not.

| Bug | Story | What was wanted |
|---|---|---|
| [K853](bugs/K853-node-back-in-its-list-serves-erased.md), [K954](bugs/K954-spare-is-refilled-after-going-back.md) | `a,b` becomes `a,c`, a tenant is erased, and `a,b` returns | `b` must not serve the tenant's blocks |
| [K890](bugs/K890-ban-spreads-through-a-lent-node.md) | `a` is lent to another store, where a tenant of the same name is erased, and comes back | `b` must not destroy them |

The nodes see the same in both. Release 0.11 guessed: a ban entered the log of any list of which the command named most nodes, and repair passed over nodes that seemed to have left.
The second guess lost blocks ([K952](bugs/K952-idle-list-is-not-repaired.md)).

## The rule

Hide, and do not delete. That is right in both stories, and the operator, who knows which it is, then repeats the ban or empties the node. Both guesses are deleted.

| How the other nodes learn | Why not, or what it costs |
|---|---|
| The executor reads each node's foreign bans, and tells each link | Tried, in 24 lines. It lasts only as long as the link, so the blocks hit again when a rank starts while that node is away. Replicas of 0.11 do not do it |
| The same, and nodes save what they are told | Not built. It needs a second file, a second exchange, and a second answer to restores |
| An entry in the list's own log for each ban and each node that has it | Not built. A list of 192 nodes with 5,000 erased tenants would make 960,000 entries by growing once, and a log holds 1,048,576 |
| **A notice in the log for each ban, and a witness entry for each node** | 5,192 entries there. No message and no file changes. Release 0.11 keeps and passes on entries that it does not know, so its replicas are safe on new nodes |

A log takes nothing back, so a witness entry has a version, as a quota has. A node that finds another node's entry for its position, and lacks that list's bans, has been emptied, and says so.
If the id is its own it was put back to a backup, and the notices stay.

## What we got wrong at first

- **A node contradicts the log a round trip after the rank has read it.** An empty stand-in had ended the notices, the node with the ban returned, and the rank's first read came before its correction.
  A new link now waits for the answer to any witness entry that the rank has brought. Without that, 5 of 8 simulated seeds fail.
- **An entry counted only once the drives had it,** so a drive that hung held the notice back. Notices now count at once. One that is lost is made again.
- **`retire --model` still spread.** A node turned the other list's ban of a model into a ban of the identity, in the caller's log. It now enters the log that has the model's ban.
- **Deleting the guess about "most nodes" whole brings back [K844](bugs/K844-ban-enters-only-the-commands-list.md).** A ban still enters the log of a list whose nodes the command names all, which is no guess.

## `--gone` is not refused

We meant to refuse `--gone` while the node that it gives up answers and has blocks. But the borrower of a node could then never confirm a ban, short of naming the lender's nodes and destroying their blocks.
So the command only names such a node.

## Cost, and what is left

A lent node that is not emptied costs the lender its older blocks of each tenant that the borrower erased. While any notice stands, as after a list with bans has grown, a node asks of each write that it finds whether it is hidden. That was not timed.

A list that no replica has used since the ban, and whose only node with the ban is away or emptied, serves the blocks. That is [K6](bugs/K6-retirements-missed-or-forgotten.md). A node of 0.11 hides nothing.

Tests: tests/tenants/test_foreign_bans.py on real processes, and tests/simulated/test_foreign_bans.py for the first read.
