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

**What is left.** etcd still has to hash once for each rank. With 160 ranks on one core, all were
ready after about 20 s, and plain keys were away for at least the first 10 s of that.
