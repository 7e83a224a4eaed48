# K21, K137: A link that trickles holds operations, and their rivals, without bound

**Found by** the project's own notes (K21), and an independent test of the store node (K137).

**How it showed.** A node's answers passed at 40 kB/s. A reload took half a minute, and the node stayed well. With one replica's
link at 20 kB/s, a healthy replica's offload of the same prompt was still open after 40 s. Had the links stopped, all would have
ended within 2 s.

**Cause.** Any byte counted as progress.

**Fix** (`health/pace.py`). A frame of slices must end, or move on by 128 KiB, in each 1.3 s in which it moves at all. Its receiver judges
that, and closes the link. The rest follows as for any broken link: the blocks fail, the verdict goes on a new link and frees the
rivals, and a second failure makes the node sick. A frame that stands still is left to the rules for silence, since its sender may
only be paused. Valkey's client judges both directions itself.

That first rule judged each connection by itself, which was wrong: [K207](K207-shared-links-pass-for-trickles.md) has the present one.

**Test.** `tests/faults/test_trickling_links.py` and `tests/valkey/test_trickles.py`. The two scripts now end after 1.4 s and 1.5 s.

**Cost.** A link under 100 kB/s moves no large slices any more.

**What stays.** A transfer above that speed is waited for, by its rivals too, as promise 3 says.
