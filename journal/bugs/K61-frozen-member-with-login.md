# K61: one frozen member of etcd turned restarts into evictions

Found by an independent test of the operator's tools.

**How it showed.** With authentication on, 3 of 6 planned stops counted as crashes, and most runs of
`status` failed.

**Cause.** A new client waited 5 s for a login at a random member, which is longer than a stop or a
command lasts.

**Fix.** A client sends a call without a token first, and logs in only when that member asks for a
user. A frozen member thus costs 1 s. A node that stops uses its running client's member and token.

**Test.** `tests/membership/test_logins.py`.

**Cost.** One more call before each login.
