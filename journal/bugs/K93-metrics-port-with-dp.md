# K93: Data-parallel replicas asked for one metrics port

Found by an independent test of the SGLang backend. `--dp-size 2` with `metrics_port` could not
start.

**Cause.** The port counted only the rank within its replica.

**Fix.** It counts through the replicas.

**Test.** In tests/engines/test_sglang_requests.py:
`test_data_parallel_replicas_serve_metrics_on_ports_of_their_own`.

**Cost.** None.
