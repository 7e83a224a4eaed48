# K89: `close()` in a signal handler deadlocked

**Found by** an independent test of the client. Nine of ten polling schedulers hung at SIGTERM.

**Cause.** The handler waited for a lock that its own thread held.

**Fix.** The lock knows its holder. A `close()` from inside a call ends the executor process in good order, and
touches none of the half-changed tables. Any other call from there raises `RuntimeError`.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** Such a `close()` returns no completions; a later one does.
