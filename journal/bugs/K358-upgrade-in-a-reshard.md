# K358: an upgrade during a reshard lost most blocks of the source server

**Found by** an independent test of Valkey as the store.

**How it showed.** 13,206 of 16,243 blocks were absent, in slots that never moved.

**Cause.** The swap reads a slot's label from a trial write. After any `MIGRATE` the old library relabels before it writes, and
only 5,000 keys in a call. The swap had it catch up beforehand, but the reshard's next `MIGRATE` undid that.
The target likewise lost the slots that it gained just after the swap had read its list.

**Fix.** In the swap's transaction the old library yields every slot, not only those that are leaving. See
[K332](K332-upgrade-loses-moved-slots.md). Libraries before 0.5 cannot yield.

**Test.** `tests/valkey/test_upgrade.py`.

**Cost.** The swap's answer holds a line for each slot.

**Still open.** An independent test of the fix lost pieces of 200 slots in 4 of 19 upgrades during a reshard. The
swap voids a ticket that an old replica has drawn, and the source then yields its labels to that ticket. No fix has
been tried, and it has no test of its own.

**How it ended.** With [write-once blocks](../valkey-write-once.md) there is no swap, and chains are kept. Plain keys were then still
lost in every slot that had moved since an old replica last looked. Now the sifter fetches those slots' labels from their last server, as an old replica would.

What stays is a slot that is on its way at that moment, or whose last server does not answer. The old library gives a label only to the ticket of the slot's new owner,
and there is none yet. Without the label, a current write and a replaced one that an abandoned move left behind are the same bytes, and the old release itself serves
neither. To put the sifting off would hide all the server's blocks for as long as one slot is stuck, and let unsifted keys move to a sifted server. See `tests/valkey/test_upgrade.py`
and `tests/known_bugs/test_valkey.py`.

Argument: a plain key lies in a half-moved hash slot, whose label no server will give. In one run it is the latest write. In the other an abandoned move left it behind, and it was replaced elsewhere.
The bytes are the same, so it is dropped. Waiting for the move's end was weighed again, and not built: a reshard always has an open slot, and keys that reach a sifted server meanwhile would be served unchecked.

**That argument was wrong.** It took for granted that no server will give the label. A source that is migrating a slot serves none of its keys, but still holds the label, and yields it to any ticket.
And release 0.7 relabels before it writes, so every key that bears the label is current. Taking the label would have cost replicas of 0.7 that slot, but they no longer work beside this release.

So a sifter now asks for the labels of such slots, under one ticket that all sifters share, since a server repeats its answer only to the same ticket. It reads arriving keys with `ASKING`, and marks the plain keys that count,
so that a target which is sifted later keeps them. All nine cases of `test_plain_keys_whose_slot_is_on_its_way_outlast_the_upgrade` pass, with the libraries of 0.5, 0.6 and 0.7. Reading that code found [K1006](K1006-unread-key-is-never-sifted.md).

**What stays** is a label that no server has any more, as after a restart. A server starts from a file. In one run the key was replaced after that was saved, and in the other not. The server is the same in both, and the first must miss.
`tests/valkey/test_upgrade.py` has the first run, and `tests/known_bugs/test_valkey.py` the second. A target that has never run the old library also drops the keys that reach it before their source is sifted.
