# K31: a submit can take over 1 ms

**Found by** a review of the journal, and an independent test of the client: 4,096 `bytearray` keys took 2.8 ms of CPU.

**Cause.** Only keys of type `bytes` with one prefix were packed in C. All others went through Python, one by one.

**Fix.** C copies other buffers to `bytes`, and packs placed keys of any maps, visits and generations in its one pass.

| 4,096 keys, least of five, us of CPU | Before | After |
|---|---|---|
| `bytearray`, `memoryview` | 2,423, 2,089 | 561, 581 |
| Placed keys as `bytearray` | 3,515 | 858 |
| Placed keys of two visits, of two generations | 6,059, 7,581 | 350, 119 |
| Slots as a list of numpy integers | 1,122 | 635 |

**Test.** `tests/client/test_submit_time.py` takes the least of five tries. For a while it took the least of 200, which proved little. With eight
copies on four cores, all 120 runs of five passed, and the slowest took 784 us.

**Cost.** None.

**What is left cannot be fixed.** On a shared core the kernel may take the core away in the middle of any call. That
test is expected to fail.

**Keys that are not `bytes`.** A call of 4,096 had no margin. On the same VM an hour later, such calls took 0.85 to 1.8 ms, since each key was
copied to a new object. They are now copied into one string, and made objects only when somebody reads `keys`.

| Median of 40 offloads on a busy machine, us of CPU, in three runs | Before | After |
|---|---|---|
| `bytes` | 324-426 | 427-432 |
| `bytearray` | 562-676 | 475-533 |
| `memoryview` | 639-817 | 473-604 |

`tests/client/test_properties.py` shows that a call makes no object for each key, where it made 4,096. A machine that is twice as slow still misses 1 ms
now and then, so the test of five tries stays expected to fail, and the least of 200 stands beside it.

**In release 0.11,** the test of five tries passed, and so showed nothing. In its place each form of keys is submitted on a shared core, and every call must take under 1 ms. All six are expected to fail, and do.
