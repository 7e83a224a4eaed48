# K217: locked-out nodes lost all plain keys if etcd restarted before they did

**Found by** an independent test of the operator's tools.

**How it showed.** etcd locked all nodes out and was restarted. They were then restarted with the login, 15 s apart.

**Cause.** With no process of etcd as proof, the roll call needs every member. It waited at most 20 s, even for
members that said they were only locked out.

**Fix.** It waits for as long as they say so, and then for a restart, unless they are drained.

**Test.** `tests/membership/test_logins.py`.

**Cost.** In that case no node serves plain keys until the last has the login.
