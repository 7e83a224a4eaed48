# K1165: On Valkey, the server's clock alone decides an expiry

State: Fixed

**Found by** an independent test on real processes. After the server had stood still for 8 s, 16 of 16 blocks were served 2.4 s late. Promise 9 had been given an exception for that.

**Cause.** A write had only the server's time.

**Fix.** It also gets an end by its writer's date, which the reader's date hides. Earlier writes' own time is compared with the reader's date. The exception is gone.

**Cost.** One more field for each expiring write, and one more word in each request. A reader whose date is ahead now misses early. See [K1361](K1361-valkey-writer-behind.md) for a writer's that is behind. A reader on the server's own machine is no second opinion, which is open as [K1360](K1360-valkey-beside-its-reader.md).

**Test.** Two in [test_expiry.py](../../tests/valkey/test_expiry.py). They fail without the fix, and the script that first showed it passes.
