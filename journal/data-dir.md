# Keeping a node's blocks across a restart

## The problem

A restarted node must serve what it had published, and promise 1 forbids it to serve a write that a
later `stored` one replaced. Keeping bytes is easy. The hard part is knowing that they are current,
since a stale block has a perfectly good checksum. There are three ways to get one:

1. A newer write was complete, the node said so, the replica agreed `stored`, and the node died
   before the verdict came.
2. The directory is an older state of itself.
3. Another node took newer writes at the same address meanwhile.

## What is recorded

Only one design was built. The others were rejected on paper, so they have no numbers.

| Option | Why not, or why |
|---|---|
| A snapshot at exit | A killed node writes none |
| An append-only log | Needs compaction, which either stalls the one deciding thread or needs a cleaner beside it |
| A header before each block in the arena | Changes what a capacity holds, and a resume must scan the whole arena |
| SQLite | A transaction before each `stored` answer, and a file that grows after the start |
| **Records in preallocated mapped cells, each switched by one byte** | No system call, no growth, no compaction |

The first design also recorded writes in doubt. It need not: such a write is never served after a
restart, so its only effect is to hide the published one. The ledger holds just what may be served.
A write that becomes complete clears the mark of the block's record before the node answers, and an
abort sets it again. That settles case 1, and a new key costs no ledger work until it is published.

## How it is proved current

A directory cannot vouch for itself, since restoring it restores its proof.

| Evidence | Catches | Misses |
|---|---|---|
| A checksum in each record | Damage to a record | A cleared or revived mark; 2; 3 |
| Boot id and inode numbers | Reboots and copies | A restore in place; 3 |
| File times | | A killed node cannot record its last ones |
| A token for each run, kept outside | 3, and a restore from an earlier run | A restore to an earlier moment of the same run |
| **That token and a running digest of all records, kept outside** | All of these | A node that does not share `/dev/shm` |

The digest is an XOR, so a change costs two 8-byte stores. It cannot change in the same instant as
the mark, so the witness names both digests during a change. It names only the new one afterwards:
keeping the previous one too would accept a ledger that is one change behind, and that change can be
the one that hides a replaced block. The boot id and inodes are kept for the plainer message.

For case 3 every node, with a directory or not, removes its address's witness once it has bound the
port. That one look at `/dev/shm` at start is all that a node without a directory does for it.

Witnesses of deleted directories stay until a reboot, at one page each. Sweeping those whose
directory is gone was rejected: a container cannot see its neighbour's directory, and would empty it.

## Restoring the witness too

With the directory in `/dev/shm`, a snapshot of that file system holds the witness as well. Put back
together they agreed, and the node served a replaced write. A restore that matters must rewrite the
witness, since its digest has changed. Options, compared on paper:

| Evidence | Why not, or why |
|---|---|
| The witness's inode number | A restore in place keeps it |
| The header's change time | The header is the same throughout a run, so a tool like rsync skips it |
| Modification times | `cp -p` sets them back |
| **The witness's own change time, sealed into its token** | No tool can set it. On a tmpfs the node's writes through its mapping leave it alone, so a killed node need record nothing |

The cost is that a `chmod` or `chown` of the witness empties the node. A witness of release 0.2 has no
seal and must still be believed, so a snapshot from before the upgrade is not caught. Nor is a
snapshot of the whole machine, which restores the kernel's times with everything else.

A restored directory also forgot later retirements. They are now repeated in a file beside the
witness. A new directory does not inherit them: it holds no old blocks, and otherwise nothing short of
a reboot would give an address a fresh store.

## Evidence

- `tests/store/test_index.py` recovers from a copy of the ledger before, inside and after every
  change, under random rival writes. Two planted bugs, never hiding a record and showing one while a
  rival is in doubt, each fail 13 of its 15 runs with a ledger.
- A real node killed at 40 random moments lost only the write in doubt.
- `kvpact bench` with 30% rewrites and 8 restarts in 30 s: every restart resumed, with no violation.
- A 16 MiB tmpfs, a full `/dev/shm` and a read-only mount each gave an error at start.
- The index took 32 µs a block with a directory, and 19 without. End to end, at 2 MiB slices, two rounds gave 0.42 and 0.46
  CPU-s/GB in memory, 0.43 and 0.51 on tmpfs, and 0.43 and 0.58 on ext4. The machine was overloaded,
  and goodput varied threefold between rounds, so this shows no more than the order of the cost. The
  mapped arena does not ask for huge pages, and disk write-back at full rate was not measured.

## A restart at any capacity

Resuming took 1 s for 24 GiB. None of it was the ledger, whose 40,000 blocks now load in 0.08 s: it
was `posix_fallocate` visiting every page, in case a tool had punched holes. The file's count of
blocks says the same at once, and a node of 12 GiB then served 0.27 s after it was started.

That uncovered the other half. The old process took 0.9-1.8 s to *exit* at 12 GiB, while the kernel
took down its page tables with the port still bound: over a minute for a real node. A new directory's
arena is therefore collapsed into huge pages, which a tmpfs keeps across restarts. At 8 GiB the exit
took 0.01 s, and the first pass over the arena 0.3 CPU-s a GiB in place of 0.8. A directory on a disk,
one made by aed237f, or a kernel before 6.1 keeps small pages and the slow exit.

A kill still loses the writes that await a verdict. Recording them too would put ledger work before
every `stored` answer. A planned stop instead refuses new writes and waits up to 2 s for those verdicts.

With millions of blocks it was the ledger after all: see [pauses](pauses.md#resuming).

## Records of many blocks

Once the node worked on segments, a record for each block was most of a directory's cost. Rewriting
a record at each split would need two records to change at once. So a record is written once, with two
copies of a bitmap of its shown blocks, and its mark chooses the copy: still one byte a change.
Converting version 1 at start could overflow a full ledger, so its records stay until they are evicted.
A directory written by aed237f, with 543 blocks of mixed sizes, gave the same hits and bytes under both.
