# K792: a streaming session's pages are not retained

State: Fixed

An independent test of the connectors found it. A turn's 24 pages were stored, and then evicted.

**Cause.** SGLang ends such a turn without the call at which kvpact retains.

**Fix.** Streaming sessions are refused at the start: see [K793](K793-streaming-session-ends-server.md).

**Test.** `tests/engines/test_sglang_config.py::test_refused_at_start`

**Cost.** None beyond that.
