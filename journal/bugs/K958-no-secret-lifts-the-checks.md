# K958: with no secret, a rank uses a remote Valkey with neither TLS nor tags

State: Fixed

**Found by** an independent study of deployments. With a secret the same rank was refused, so forgetting it turned off two checks.

**Cause.** The rule for links asked whether they would undo what the secret promises, and so held only where there was one.

**Fix.** Leaving a protection out lifts no check. We looked for every way in which one was lifted:

| Was | Now |
|---|---|
| No secret allowed a plain link to a remote Valkey or etcd | It needs TLS or `KVPACT_TRUSTED_NETWORK=1` |
| No secret meant no tags | A remote Valkey needs a secret, encryption keys or `KVPACT_VALKEY_TAGS=optional` |
| A store that looked like one of 0.10 was spared, and whoever is on the path can make it look so | No store is spared |
| Only an executor's links and a command's seeds were checked, and only after the password was sent | Each client checks where it opens a socket. So the rule also covers a cluster's other members, their replicas, and the first reading of an old store in etcd |

**Test.** `tests/security/test_plain_links.py`.

**Cost.** A store of 0.10 that has not had `kvpact upgrade` needs one of the settings before its roll, and no longer only before that command.
