# K371: An open prefetch kept a paused SGLang from flushing after an update

**Found by** an independent test of the engine adapters, on a whole SGLang server.

**How it showed.** A request arrived just before a pause that retracts. In 5 of 6 rounds the update did not flush,
and later answers came from the old weights' pages in SGLang's own cache.

**Cause.** SGLang counts a prefetch as open until its request is scheduled, and a paused server schedules nothing.
Its own file backend has this too.

**Fix.** An update gives up every open prefetch, as SGLang does for an aborted request. The request stays, and is
computed.

**Test.** `test_nor_does_any_other_open_transfer` in `tests/engines/test_sglang_stretches.py`.

**Cost.** Requests that wait during an update lose their prefetch, even if the weights turn out the same.
