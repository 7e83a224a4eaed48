# Exact keys, and weights that have names

## The problem

A key could be replaced, so a reader had to trust its node to know the latest write. The node could not always know
([K2](bugs/K2-address-returns-for-a-moment.md), [K5](bugs/K5-clock-lost-time.md)). Once blocks never change, a reader can ask for
one write by its stamp, and check the answer itself. For that, every rank's scheduler must learn the same stamps.

## The key

`keys.py` has the layout. The 0.7 key had 13 spare bytes after its mark, and 8 for a map. A byte now gives the form, 8 the stamp,
and 12 are reserved for a tenant. No field has moved and the reserved bytes are not read, so a 0.7 key is a placed key with no stamp.
A form that this release does not know is refused. Otherwise a later release's key for a tenant would pass here for nobody's.

The exact key of a plain key has the same header in another form. Its block keeps the plain key's id, so the two mix in a call.
Mixing plain with placed keys stays an error: their ids are derived differently, and a task has one way of routing.

## How the stamps reach the scheduler

Votes already had stamps, for comparison. The log's entry now keeps one copy, so seals and inherited verdicts carry it with no code of their own.
That adds 8 bytes a block to each entry.

- **Not built:** leaving the stamps out where they equal the wanted ones. It saves those 8 bytes, but a vote without stamps means "did not look",
  so the leader would no longer compare.
- **A wrong guess:** that any vote's stamps would do. The last rank of an offload can meet a rival's write and answer `hit`, while the others have
  staged their own. The verdict `hit` therefore takes the stamp of those who said so. `stored` still needs one stamp from all.
- **A second one:** that the stamps could travel with the result. An offload's result waits for the nodes, and a successor reports it from a table
  that has only codes. So its stamps go ahead, in a record that rings no bell.

Keys are built in C when first asked for, so a poll builds none. These are microseconds of the scheduler's CPU for 4,096 keys of 32 bytes, on one rank
and four nodes. Each is the median of 200 calls. The ranges are over three alternating runs, on a machine that had other work.

| | 0.7 | Now |
|---|---|---|
| Submit a reload of a match's keys | 349-360 | 350-363 |
| Submit a reload of plain keys | 308-325 | 302-318 |
| Poll its completion | 47-49 | 47-50 |
| A match's `keys` | 487-500 | 500-505 |
| `exact_keys` of a reload, in one run | | 170 for plain keys, 226 for a match's |

## Visits

After A, B, A a replica must refuse the keys that it matched during the first A, since their request may have run under B. Keys said
which visit they came from by a count. Ranks gossiped the count so that a restarted one had it. And a replica that had rolled back refused the
keys of all that had not, since theirs were byte for byte its old ones ([K96](bugs/K96-rollback-refuses-the-fleets-keys.md)).

| Option | |
|---|---|
| No visits | Simplest. But a request that spans both switches stores B's bytes under A, for the whole fleet |
| Let reads in, and refuse offloads | Sound, but the manual says that old keys are refused, and another replica's offloads still would be |
| Count only visits in which the replica has matched | It passes K96's test, and helps no canary that has served a request |
| Agree on the highest count with each match | It needs no gossip, and leaves K96 |
| **Each rank draws a number, and a match agrees on their XOR** | Built. No gossip and no K96, and ranks need not switch equally often |

XOR and not the highest draw, since that changes whenever any rank switches. The price: two replicas' keys for one block differ. Nothing in the
source or the tests compared them. And a replica no longer refuses another's keys from before its own switch. It cannot tell those from later
ones, so that goes with any fix of K96.

## Names for weights

With `generation=None` the ranks counted their switches to guess whether they held the same weights. Three rounds of fixes left that with
one wrong answer and three stalls ([K8](bugs/K8-private-switch-put-off.md)). The manual already asked for a barrier, which can as well carry a name.
A lone rank has nobody to differ from, so it keeps `None`.

## The order of offloads

Offloads of one plain key were held in the order of their submits, so that the later one won. Now none replaces another, and the node's line of
claims decides, as it always did for placed keys. The 150 lines and the three fields in each pairing are gone.

One thing got worse at first. After a [repeated name](bugs/K1-reused-name.md), a retry used to replace the doubtful write. Now it hit that, and the
withdrawal then took the block. This was first written down as a limit, and a review of the changed tests showed it to be a new loss.

| Option | |
|---|---|
| Withdraw as soon as the retry is submitted | Written, and taken out. It also withdraws when all ranks have repeated and one is a little slower |
| Hold back only the rank that repeated | Its peers claim at once, and their `hit` becomes the verdict |
| Hold back its offer of the name | Its peers time out after just that second |
| **Its offer asks for a roll call, which it answers once the nodes have the withdrawal** | Built. It costs a flag in offers and pairings |

A retry with an id has no offer, so its peers have begun. It waits too, and fails if the blocks are withdrawn.
