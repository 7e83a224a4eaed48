# K91: a fork while an executor opened made `close()` hang

**Found by** an independent test of the client. It hung for as long as the child lived.

**Cause.** The child inherited the pipe whose closing says that the keeper is gone.

**Fix.** Forks wait while a keeper is being started.

**Test.** `tests/client/test_interruptions.py`.

**Cost.** A fork may wait a few milliseconds.

**The same mistake elsewhere.** An independent test found that such a child also kept the rank's port. A child now closes
every rank's listening socket, from the moment that it is made.
