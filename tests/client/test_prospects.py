"""An engine skips hopeless reloads, and notices when the store is quick again."""

import pytest

from kvpact.adapters.deadlines import Deadlines
from kvpact.adapters.prospects import LONGEST_GAP_S, Prospects

TOKENS, UNIT, COMPUTE_S = 8000, 16, 1e-4  # the last for a token


class Engine:
    """Serves one request after another."""

    def __init__(self, least_tokens=0):
        self.deadlines, self.now, self.least_tokens = Deadlines(0.05), 0.0, least_tokens
        self.deadlines.seconds_per_token = COMPUTE_S
        self.prospects = Prospects(self.deadlines)

    def first_token_s(self, store_s, stored=TOKENS):
        """`store_s` is the store's time for a token."""
        began_s, loaded = self.now, 0
        if (tokens := self.prospects.worth_reloading(stored, UNIT, self.now)) > self.least_tokens:
            self.prospects.note_start(tokens, self.now)
            took_s = min(0.002 + tokens * store_s, deadline_s := self.deadlines.for_reload(tokens))
            loaded, self.now = round((took_s - 0.002) / store_s), self.now + took_s
            self.prospects.note_end(loaded, took_s, took_s == deadline_s, self.now)
        self.now += (stored - loaded) * COMPUTE_S
        return self.now - began_s


@pytest.mark.parametrize("least_tokens", [0, TOKENS // 2])
@pytest.mark.parametrize("slower", [4, 20, 1000])
def test_a_slow_store_adds_little_and_its_recovery_is_noticed(slower, least_tokens):
    engine, waits_s = Engine(least_tokens), []
    for _ in range(200):
        waits_s.append(engine.first_token_s(slower * COMPUTE_S))
        engine.first_token_s(slower * COMPUTE_S, UNIT)  # so short a reload may still be on time
    assert sum(waits_s) / 200 < 1.1 * TOKENS * COMPUTE_S
    healed_s = engine.now
    while engine.first_token_s(COMPUTE_S / 10) > TOKENS * COMPUTE_S / 5:
        assert engine.now < healed_s + LONGEST_GAP_S * (2.5 if least_tokens else 1.3)


def test_one_late_reload_or_any_number_that_are_shed_at_once_skip_nothing():
    engine = Engine()
    for _ in range(20):
        engine.first_token_s(1000 * COMPUTE_S)
        engine.prospects.note_end(0, 0.001, True, engine.now)
        assert engine.first_token_s(COMPUTE_S / 10) < TOKENS * COMPUTE_S / 5
