# K744: Unusable TLS files were blamed on etcd

State: Fixed

**Found by** an independent test of set-ups in the field. A certificate in DER gave "Check that it serves TLS", and a key with a pass phrase 100 prompts.

**Cause.** An error in loading the files was explained like one of the connection.

**Fix.** It names the variables and the form that their files must have. No pass phrase is asked for.

**Test.** [test_client.py](../../tests/membership/test_client.py), seen to fail without the fix.

**Cost.** None.
