# K959: the chart takes `trustedNetwork: "false"` as true

State: Fixed

**Found by** an independent study of deployments, with `--set-string`.

**Cause.** A template's `if` takes any text for true. `etcdTls.clientCertificate` had the same fault. A mistyped name, such as `etcdTLS`, left its protection off without a word, and `disks.count: two` meant 0.

**Fix.** `values.schema.json` gives every value its type, and refuses unknown names.

**Test.** `tests/kubernetes/test_chart.py`.
