# Blocks never change

## The problem

Release 0.7 listed 7 wrong answers and 21 losses. Each pass of testers found 40 to 60 more bugs, and most had one cause. A plain
key could be replaced, so a server that had been away had to guess whether it had missed a write, and
[it cannot always know](weaker-promises.md). That guess was built four times: as terms, witnesses, etcd's eras and Valkey's labels.
When it erred one way it served a replaced write, and when it erred the other it dropped good blocks. It also kept any block from
outliving a reboot or a new address.

No engine replaces a key. Both adapters used plain keys only with `if_absent=True`.

| Option | Why not |
|---|---|
| Keep replacing, and mend the guards | Closes nothing, and a disk, copies and containers would each need new proofs |
| Replace only in a store in etcd | A lease does not reveal a rollback (K5), and two models would stay for ever |
| Remove plain keys | Breaks both adapters, and strands stored blocks |
| Let a replacing offload end quietly as `hit` | An empty node would still say `stored`, so a program's meaning would change in silence |
| **Refuse replacing offloads, and let a key name one write** | Chosen |

## What it became

| Rule | Replaces | Its page |
|---|---|---|
| An exact key carries its write's stamp, and the reader checks it | Every proof that a server is current | [exact-keys.md](exact-keys.md) |
| A node keeps every `stored` write | Hiding an earlier write behind a later one | [write-once-index.md](write-once-index.md) |
| One log of revocations, merged by union | Seven files of retirements; purges and passes | [ranks-and-the-log.md](ranks-and-the-log.md) |
| A node is its directory | Witnesses, seats, terms, clocks | [volume.md](volume.md) |
| A node gives away what its map assigns elsewhere, and ranks ask earlier holders first | Leases, tenures, eras, salts, succession | [reading-through.md](reading-through.md) |
| Valkey holds blocks and a log | Labels, eras, terms, handovers | [valkey-write-once.md](valkey-write-once.md) |

**Who reads through.** The first plan had the new owner fetch a missing block from the old one. Then every such block crosses two links, at
a handover's pace, inside a reload's budget. Ranks ask the old holder themselves instead, and ask it first. A block is deleted there only
after it has arrived, so that order cannot miss it. The same order lets the old holder decide for all ranks where a new write goes.

**What it gives up.** A key that is not exact may give an earlier `stored` write than the latest. Under 0.7 that was promised, and
not kept (K2, K3, K5, K394).

**Wrong guesses.**

- That a stale write is the only thing that an old directory can bring. It can also bring itself to the wrong store. With one rule for
  handovers, a node that was started there by mistake gave its blocks away, and spread its retirements. A review of the converted tests
  found both, in tests that had been changed to pass.
- That `if_absent` costs nothing. A replacing offload made no claim, so small plain offloads went from one round trip to two, and a
  recovering node's load rose to 1.12 times. They now send their slices with the claim, as placed ones did.
- That exact keys need no visit in them. Without one, a request that spans weights A, B and A again stores B's bytes under A.
