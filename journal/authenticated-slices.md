# Authenticated slices

Slices had only checksums, so whoever was on a link's path could change one and mend its sum ([K26](bugs/K26-other-users.md)).
Each frame of slices now ends in a tag under the link's key. **The target was that this is about free, and it is missed:** it costs 8 to 15% of
the throughput while cores are the limit.

## Which library

The pump's threads never take the GIL, and the wheel must work on glibc 2.17.

| Option | One core, 128 KiB in cache, GB/s | Why not |
|---|---|---|
| The system's OpenSSL 3.0 | An earlier trial: GMAC 7.3, GCM 2.2 | Slow, and a wheel cannot count on it |
| `cryptography` 51, with OpenSSL 4.1 | GMAC 15.3, AES-256-GCM 8.6 | It exports no cipher to C, so each chunk needs the GIL. Two threads beside a busy Python loop did 4.4 and 4.1 in all |
| libaegis, AEGIS-256X4 | MAC 31.5, encryption 25.8 | Slower than the next |
| **libaegis, AEGIS-128X4** | **MAC 47.9, encryption 43.6** | |

AEGIS is RFC 10032. libaegis is plain C by one of its authors, picks its instructions at run time, and works in pieces of any length. It is bundled
as xxHash is, and adds about 6 s to a build. Those who need FIPS 140 are not served.

## A tag on the link, or a stored one

| | Stored with the slice | **For each frame** |
|---|---|---|
| Nodes read each byte | No | Yes |
| Blocks of earlier releases | Have none, so can still be forged | Are covered |
| A replica of 0.9 reads new blocks | Only if both a checksum and a tag are stored | Yes |
| A change of the secret | Loses every block, or the old secret is kept for ever | Costs nothing |
| Stored forms | Ledger, drives and copies all change | None changes |

`python -m benchmarks.security --seconds 2.5` on 16 cores of a fresh AMD EPYC VM, in turn. The stored tag is `experiments/stored_tags.patch`, which has
its hashing and none of its bookkeeping. GB/s, in order:

| Slices | No secret | Stored tag | Tag for each frame | Its loss in each round |
|---|---|---|---|---|
| 64 KiB | 15.8; 15.3; 19.4 | 14.1; 16.2; 18.7 | 13.8; 13.8; 16.4 | 13%; 10%; 15% |
| 2 MiB | 19.8; 22.2; 22.5 | 21.6; 23.5; 24.6 | 18.1; 20.0; 19.5 | 8%; 10%; 13% |

So a stored tag is free, within the noise. We chose the other because it alone keeps all five rows. A node now takes about 30% more CPU for
a byte. The roofline is two passes at 48 GB/s, which is 0.04 of the 0.7 CPU-s that a GB took. The rise was 0.07 to 0.11.

With no secret the pump makes the same system calls as before. A comparison of ec4c5e0 with its parent ran on a VM whose cores were often taken away,
and cannot show or rule out a loss of a few percent. GB/s, in order:

| Slices | Before | After |
|---|---|---|
| 4 KiB | 1.77; 2.30; 1.89 | 2.25; 1.96; 1.87 |
| 64 KiB | 14.1; 13.5; 12.2 | 12.2; 12.3; 12.5 |
| 2 MiB | 20.1; 20.8; 20.6 | 20.6; 19.7; 19.1 |

Valkey cannot make a link's tag, so there the tag is stored, in a field that 0.9 does not read. That led to [K475](bugs/K475-tags-can-be-removed.md).

## Ideas that were wrong

- **XOR a MAC into each slice's 8-byte sum.** No frame would change, and a forgery would look like damage. But the sums stay open to XOR. A forger could
  spoil an offload, read the spoilt sum when the node hands the block over, and mend it in a later reload.
- **A wrong tag always closes the link.** The kernel reads lent slots late, and a scheduler may reuse them once it has cancelled the offload.
  That would have made healthy nodes sick. So offloads and reloads fail only the frame's blocks.
- **Append "knows tags" to the handshake.** 0.9 encodes `Hello` and `Challenge` again to check a proof, so it would lose the field and refuse the proof.
  Four bytes of each nonce say it instead, which leaves 96 random bits on each side. One link of 0.9 in four billion says it by chance, and breaks.
