# K26: With no secret, any local user could read and replace blocks

**Found by** a review of the journal and the manual.

**How it showed.** A node or rank with default settings listens on loopback with the empty secret, which any user
of the machine can prove. Another user could also take a dead node's port, and be sent blocks.

**Cause.** Loopback was taken for a boundary between users, which it is not.

**Fix.** If the secret that was proved is the empty one, each side asks the kernel (`sock_diag`) who owns the
socket at the far end, and refuses any user but its own. Only an established socket counts, since a closed one
may be reported as root's. The caller asks when the challenge arrives: a first version asked after the
listener's proof, and then ranks never linked, because a rank closes a probe as soon as it has answered.

A random secret in a file for each user was the other design. It fails where one user's processes have different
homes, as under systemd or in the containers of a pod, and it would make every local proxy need an alias.

The pickles on vLLM's line went with [K75](K75-line-reset.md).

**Still open.** After the handshake, frames have no MAC, so whoever is on a link's path can add requests to it.
A MAC of the messages alone would not do, since the slices' checksum is not cryptographic. Not attempted.

**Test.** `tests/security/test_other_users.py`; three of its cases fail without the fix. For the rest,
`tests/known_bugs/test_security.py`.

**Cost.** 18 µs at each end of a new link, and nothing on the data path. Processes of different users, and those
that meet through a NAT or on a kernel without `sock_diag`, need a secret.
