# K90: an exception from a signal handler broke the executor for good

**Found by** an independent test of the client. About one interrupt in twelve left all work refused, a call with no
completion, or slots in use.

**Cause.** A call changes several things, and the handler can run between any two.

**Fix.** A call is entered in its table before its record is written, and a result is passed over only after it has
been acted on. After an exception, `mend` works out the ring's end, the slots' claims and the counts from the tables.

**Test.** `tests/client/test_interruptions.py` raises at each point of a submit, cancel, result and poll in turn.

**Cost.** After an interrupt, one pass over the open calls.
