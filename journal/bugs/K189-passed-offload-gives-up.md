# K189: An `if_absent` offload that a plain one passes fails after 0.25 s

**Found by** an independent test of the core, with no fault.

**How it showed.** The plain write became complete first, and its verdict took 0.4 s. The other offload failed as `rival_write`, and not as `hit`.

**Cause.** A node lets a request wait for 0.25 s. A claim is then asked again, but a put is not.

**Fix.** Such a put waits for as long as its offload's patience lasts, or 0.7 s if it came with no claim. The node says meanwhile that it is working.

**Test.** `test_an_offload_that_a_plain_one_passes_waits_for_its_slow_verdict`, in `tests/simulated/test_healthy_if_absent.py`.

**Cost.** Two writes that have each overtaken the other are parted later, though still within 1.6 s.
