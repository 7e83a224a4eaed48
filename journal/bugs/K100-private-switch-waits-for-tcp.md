# K100: a private name formed long after a cut between followers had healed

**Found by** an independent test of the client. After a cut of 28 s, work was refused for 27 s more.

**Cause.** Tokens go over links that carry nothing else, and silent links were replaced only between epochs. So the
tokens waited for TCP's backoff.

**Fix.** Under a private generation, ranks repeat their tokens twice a second, and replace a link that is silent for 3
s.

**Test.** `tests/simulated/test_catching_up.py`.

**Cost.** Under a private generation, two small messages a second on each link.

## How it ended

A replica of several ranks must now name its weights, so the counts of switches are gone, and their tests with them. See [exact keys](../exact-keys.md#names-for-weights).
