# K126: etcd's authentication could not be turned on without a loss

Found by an independent test of the operator's tools.

**How it showed.** Nodes with a login lost their leases while authentication was off, and nodes
without one once it was on.

**Cause.** The client always logged in first, and etcd refuses that while authentication is off.

**Fix.** A client sends a call without a token first, and logs in only when that member asks for a
user. So nodes can be given their login beforehand, and authentication can be turned on and off
under them.

**Test.** `tests/membership/test_logins.py`.

**Cost.** None.

## Authentication first, or a new password

**Cause.** etcd locks out the nodes that lack the login. The first to be restarted with it found no other member,
emptied the plain keys, and evicted the rest.

**Fix.** A probe now asks a silent node why it has no lease. One that is locked out is awaited for as long as it says
so, and then for 60 s. The plain keys are kept by the fix of [K12](K12-death-during-an-outage.md). A login that was
turned down is not tried again for 2.5 s.

Probes first began after 3 s of silence. A node that had just got its lease then evicted one that was restarted in
those 3 s, in 6 of 60 seeds. They now begin at once, unless over 64 nodes are silent.

**Test.** `tests/membership/test_logins.py`, with a real etcd and the story `new_login`.

**Cost.** The plain keys of a node that is locked out fail until it is restarted or drained. If it dies, its share
waits 60 s.

**An independent test of the fix** found that a locked-out node was awaited even if it served nothing, and that it
stalled a drain. Now only one that serves placed keys is awaited, and a drain passes it over.

## A slow restart

**Cause.** A node that is locked out cannot announce its restart. If it was down while the first node with the login
started, that one never heard it, and evicted it as after a crash.

**Fix.** A node notes in its memory that it is locked out. Its next process takes it that all members were, and gives
each that is silent 60 s.

**Test.** `tests/membership/test_logins.py`.

**Cost.** A node that is dead at that moment keeps its share for 60 s.

## A test that saw half of the blocks

The test with a real etcd twice saw 128 of 256 blocks just after the last restart. No block was lost. It had waited until
a lookup found every node, but a lookup needs only one rank's links, and a reload needs all. In 1 of 16 runs the other
rank had yet to dial the node again, 0.17 s after its start. The tests now count the first reload that every node
answers, so a block that is absent still fails them at once.
