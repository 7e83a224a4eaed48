# K380: The lowest signed 64-bit id is refused

Found by an independent test of the client's interface.

**Cause.** The agreement uses -2**63 for "no id yet", and its reports carry an id less one.

**Fix.** The scheduler's side adds one to every id. The highest then needs 64 bits without a sign, which msgpack has.

**Test.** `test_every_signed_64_bit_id_is_taken` in `tests/client/test_api.py`.
