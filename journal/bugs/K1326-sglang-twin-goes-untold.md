# K1326: A short SGLang answer does not tell of outlasting pages that were stored after its prefetch

**Found by** the work on [K1179](K1179-outlasting-goes-untold.md), of which it is the rest.

**How it showed.** On a server with `expire_s`, a prefetch finds nothing. Another server then stores the prompt for good, and the answer has no `kvpact_error`. The next answer has.

**Cause.** The word rests on the server's last prefetch or backup. A short answer leaves before its backup has ended.

**Fix.** None was tried. By its source, SGLang can defer only a finished answer that has given up its pages, and not on a prefill server. What is mended is the like fault with short prompts, for which SGLang made no prefetch: a server with `expire_s` now prefetches from one page on.

**Test.** `test_a_twin_that_another_server_stores_after_the_prefetch_is_told_of` in `tests/engines/test_sglang_terms.py`, which is expected to fail.
