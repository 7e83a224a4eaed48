# K932: a node of 0.10 serves on an upgraded fixed list

State: Open

An independent test of the operator's tools found it. A node of 0.10 that was down at `kvpact upgrade --force` came back and served, and `kvpact status` exited with 0. No loss was seen.

**Cause.** Untraced. In etcd such a node is kept out.

**Fix.** None was tried.

**Test.** None.
