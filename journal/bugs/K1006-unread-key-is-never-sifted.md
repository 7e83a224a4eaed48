# K1006: on Valkey, a replaced write of 0.7 is served if its server could not show it at the upgrade

State: Fixed

**Found by** reading the sifter for [K358](K358-upgrade-in-a-reshard.md). Releases 0.8 to 0.11 have it.

**How it showed.** Under 0.7, a move of a hash slot is abandoned, and leaves a plain key on the target. The key is replaced on the source, and later evicted there. After the upgrade the slot moves to the same target, which serves the replaced write.

**Cause.** Valkey lets a script touch no key of another server's hash slot. The sifter passed over such keys, and whatever it had not deleted counted from then on.

**Fix.** The sifter reads the keys of an arriving slot with `ASKING`. For each slot in which it still cannot read a plain key, it makes an entry of the log. In such a slot only the plain keys count that a sifter has marked.
The entry reaches every server, so it holds wherever the key moves to.

Hiding the block by its name was weighed first. That would have hidden the current write on the source too.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** In a cluster, one more field for each plain key of 0.7. A server that 0.8 to 0.11 has sifted is not sifted again, since the labels are gone.
