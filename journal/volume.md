# A node is its directory

## The problem

Up to 0.7 a directory had to prove that it was the last to serve its address, because a plain key could have been replaced
elsewhere. A directory cannot vouch for itself, so the proof lay outside it: a witness, a tally, a seat and a pin in
`/dev/shm`, and the boot's id, the address and three inode numbers in the header. A new pod, a new `/dev/shm`, a copy or a reboot
each cost every block.

With [blocks that never change](write-once.md), an old directory has right blocks, only fewer. All that it can lack is a
revocation, and the log brings that from elsewhere.

## What is left to prove

Only that the ledger is not damaged. The checksums cover a slice's bytes, the first half of its id, its stamp and its rank. They do
not cover its generation, or the mark that says `stored`.

| Option | Why, or why not |
|---|---|
| No check | A flipped mark would serve a write whose verdict was `failed` |
| A checksum in each record | Damage would cost only that record. But after a power cut, pages of different ages can each be sound and still claim the same space, and an old page can show a record that was withdrawn. It needs an order of syncs, which belongs with a disk tier |
| **The ledger digest, moved from the witness into the directory** | It was built and tested already. Damage, a power cut or a copy of a running node costs all blocks, as before. A clean reboot, a backup and a move cost none |

The log is a file of its own, with a digest in each record, and is synced. If it is damaged the node starts without blocks, since a
sweep of revoked blocks may have been cut short. A spare copy lies in the cache folder under the node's id. That is the one
file outside the directory. Nothing depends on it, but 0.7 promised that a lone node remembers a retirement after its
directory is put back from a backup, and no other part can keep that promise.

## Importing formats 1 to 5

Names in old ledgers are ids XORed with a salt: of a term, of an address's age, or of a range's version and era. The ledger does not
say which.

| Option | Result |
|---|---|
| Keep the salts, and translate at each request | Keeps `fence.py`, the eras and the terms for ever |
| Try each salt, and keep the names that fall into an owned range | This is K321: with several salts, a wrong one passes as often as the share that it covers |
| **Read the id from the checksum** | A checksum is the slice's hash XOR the id's first half, the stamp and the rank. One hash of the first slice gives that half, hence the range, hence the one or two salts that count. A block under an ended salt fits none, and so stays hidden with no further rule |

An earlier attempt at the third gave up on slices of unequal sizes, since the ledger does not say where the first one ends. A streaming hash
finds that length once for each layout, by trying multiples of 512 and then every length.

The salts of a store in etcd come from the old keys in etcd, and not from the node's `kvpact.map`. Releases 0.1 and 0.2 did not
save them, and a node that was down does not know of ranges that were taken from it.

Three things were hidden only for plain keys: by a displacement, by a new era that kept the placed keys, and by a list's first salt.
Nothing says which keys are plain. But a run's blocks share their place and plain keys do not, so a block counts as placed if another of
its identity has its place. A run of one block is then taken for plain, and is left out.

**A wrong guess.** The first form hid every unsalted lone block of an identity that had any salted one. The fixtures of 0.3,
0.4 and 0.7 then each lost their one-block chain. Only blocks from before the first salt were hidden, so only those are now.

**With no witness** the old releases started empty. The import takes the blocks, since that is the usual case in a new container, and a
block that is merely old is now right. It can then check only that the records make sense and do not overlap. With a witness that
contradicts the ledger it takes none, because it cannot tell a backup from damage.

`tests/released_nodes.py` has each release write its own fixture.
