# K204: `kvpact up --etcd` could announce a store whose nodes had no leases

**Found by** a review of the membership simulation, whose fix for [K202](K202-late-successor.md) made a test fail.

**How it showed.** Started again on its earlier files, `kvpact up --etcd` printed its store while plain keys still failed.

**Cause.** It asked only etcd. One that has just started renews the leases that it had, so it still showed the last
processes as alive and serving.

**Fix.** It also asks each node whether it holds a lease.

**Test.** The restart of `kvpact up` in `tests/membership/test_commands.py`.

**Cost.** None.
