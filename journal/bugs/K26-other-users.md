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

In a user namespace the kernel shows all users who have no id there as one, `nobody`. A process that is itself shown
so took any stranger for its own user. It now links with no one, unless it has a secret.

**Frames.** After the handshake, whoever was on a link's path could add requests to it. With a secret, each frame now
has a MAC of its lengths and message: a keyed BLAKE2b that has been fed all earlier frames of that direction, so no
counter is needed against repeats. The keys come from the secret and both nonces.

**Slices.** Up to 0.9 they had only their xxh3 checksums, so whoever was on the path could change a slice and mend its sum.
BLAKE2b does 0.64 GB/s on a loaded core, so it was left at that. Since 0.10 each frame of slices ends in a tag:
see [authenticated-slices](../authenticated-slices.md). On Valkey, [K475](K475-tags-can-be-removed.md) remains.

**Test.** `tests/security/test_other_users.py` and `test_frame_macs.py`; seven cases of the latter fail when a wrong
MAC is let through. For slices, `test_slice_tags.py`.

**Cost.** 18 µs at each end of a new link. Processes of different users, those that meet through a NAT, in an unmapped
user namespace or on a kernel without `sock_diag`, need a secret. With a secret, a frame is 16 bytes longer and its MAC
takes 0.6 µs at each end for a message of 100 bytes. The wire protocol became 7.
