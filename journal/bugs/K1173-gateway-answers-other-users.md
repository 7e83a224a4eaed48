# K1173: A default gateway tells another local user which prompts a tenant has sent

State: Fixed

**Found by** an independent test. A user with neither the secret nor a token got `leading_hits: 8` for a prompt of another's.

**Cause.** On loopback the gateway needed no token, and asked the store with its own secret.

**Fix.** With no token it asks the kernel who owns the caller's socket, as nodes do with no secret, and answers other users with 403.

**Test.** `test_a_gateway_answers_another_user_only_for_its_token` in [test_other_users.py](../../tests/security/test_other_users.py).
