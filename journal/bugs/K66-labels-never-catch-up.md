# K66: with labels, a replica stored nothing for minutes after a short fault

**Found by** an independent test of the client. Callers waited for each call. One rank was paused for 3 s, and every
call then ended as `peer_late` after a second.

**Cause.** The other ranks were refused at once, and ran ahead. Those refusals were dropped between epochs, so the new
leader knew none of the names. The rank behind spent a peer timeout on each.

**Fix.** Each executor keeps the last 16,384 names that it left without an id, and refusals are put in the ring even
while the executor is down. When a name first fails as `peer_late` in an epoch, every rank offers its kept names as
refusals, newest first, 2,048 a tick in all. Offering them at the start of every epoch would load the leader just when
epochs are fragile.

**Test.** `tests/simulated/test_catching_up.py`.

**Cost.** One peer timeout, and one burst, in an epoch with a late rank. The leader remembers 32,768 failed names. A
rank that is over 16,384 calls behind, or whose peers' executors have all been replaced meanwhile, still pays a
timeout for each call that is not remembered.
