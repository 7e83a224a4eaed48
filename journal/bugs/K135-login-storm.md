# K135: ranks that started together kept etcd busy with logins for ever

Found by an independent test of the operator's tools.

**How it showed.** None of 160 ranks was ready 70 s after an etcd with one core was back.

**Cause.** Each login costs etcd a slow hash. Clients gave up after 5 s and asked again, while etcd
went on hashing.

**Fix.** A client sends a call without a token first, and logs in only when that member asks for a
user. A swamped member does not answer that call in time, so it gets no more logins. A login that
times out is given twice as long, up to 20 s.

**Test.** `tests/membership/test_logins.py`.

**Cost.** One more call before each login.

## One login for a machine

etcd still hashed once for each rank, so 160 ranks on one core took about 20 s.

**Fix.** Ranks that share a cache directory take turns by a file lock. One asks etcd, and the others ask the nodes that
it has noted. A rank asks etcd itself after 10 s, in case the holder is paused.

**Test.** `tests/membership/test_logins.py`: eight ranks log in once.

**Cost.** None without a login. Ranks that share no directory still log in one by one.
