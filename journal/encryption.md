# Encryption at the ranks

Nodes, disks and Valkey should hold only ciphertext. [authenticated-slices](authenticated-slices.md) has the choice of the cipher, and the method of the figures.

## Where the salt goes

The plan was one salt for each write, in the node's records. Ranks on several machines would have had to agree on it, and the ledger, the drives,
copies and Valkey would each have needed a field. It would also have needed an argument, for equal shards, repeats and retries, that no two
plaintexts meet under one salt.

Instead each slice carries its salt and tag, and is 64 bytes longer. The code that encrypts draws the salt itself, each time, so no caller can repeat one. The
store sees ordinary slices, and no code of a node changed. It costs 0.1% of the space at 64 KiB, and 1.6% at 4 KiB.

Two checksums of the plaintext would still have left the rank, and each lets a guess be tested. One is a coded slice's sum, which is now taken from its tag.
The other is in the votes of ranks with one shard, and now goes through a keyed hash.

## What a key does to the identity

| The identity has | Result |
|---|---|
| Nothing of the key | Two fleets with one model and unrelated keys block each other: a match hits, the reload fails, and the offload is told that the block is there |
| The first key's id | Every rotation empties the cache |
| The oldest key's id | Removing the old key empties it |
| **A name that each key carries** | Unrelated keys never meet, and a rotation loses nothing |

One case remains. If a key is removed while a block of it is still wanted, that block misses for as long as it is held. A reader could drop such blocks, but then one
replica with a wrong setting would destroy the others' cache. A metric says when a key is no longer read.

## Cost

The target was a loss of 16 to 21%. **The median meets it at 64 KiB, and misses it at 2 MiB and together with a secret.** GB/s, in order:

| Slices | Neither | Encrypted | Loss | With a secret too | Loss |
|---|---|---|---|---|---|
| 64 KiB | 15.8; 15.3; 19.4 | 12.8; 12.4; 14.3 | 19%; 19%; 26% | 11.6; 11.0; 13.1 | 26%; 28%; 32% |
| 2 MiB | 19.8; 22.2; 22.5 | 13.5; 19.0; 16.3 | 31%; 15%; 28% | 13.5; 17.0; 16.3 | 32%; 24%; 28% |

We had guessed that a cipher five times as fast as GCM would cost far less than the trial with GCM did. But a rank can no longer lend its pool's pages to the
kernel. In a profile at 2 MiB, clearing new socket pages took 9.1% of the samples and copying into them 2.1%, against 5.9% for encrypting and 1.8% for decrypting.
Lending the ciphertext would save the first two, but its memory could then not be used again until the node has answered, and would leave the cache. That was not tried.
