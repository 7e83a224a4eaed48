"""The record of a rank's latest writes."""

from random import Random

from kvpact.ipc.writes import MAX_WRITES, REPEATS_BYTES, WRITES_BYTES, RepeatCounts, Writes


def test_it_finds_the_latest_write_of_an_attempt_until_that_is_forgotten_or_too_old():
    rng, memory = Random(0), memoryview(bytearray(WRITES_BYTES))
    attempts = [rng.randbytes(16) for _ in range(MAX_WRITES)]
    writes, added = Writes(memory), []
    assert writes.latest(attempts[0]) is None
    for number in range(5 * MAX_WRITES // 2):
        attempt, write = rng.choice(attempts), rng.randbytes(16)
        assert writes.add(attempt, write) == number
        added.append((attempt, (number, write)))
    forgotten = {rng.randrange(len(added)) for _ in range(MAX_WRITES // 2)}
    for number in forgotten:
        writes.forget(number)
    latest = {attempt: found for attempt, found in added[-MAX_WRITES:] if found[0] not in forgotten}
    for attempt in attempts[:300]:
        assert Writes(memory).latest(attempt) == latest.get(attempt)


def test_a_write_does_not_inherit_the_repeats_of_the_one_whose_place_it_takes():
    counts, old, new = RepeatCounts(memoryview(bytearray(REPEATS_BYTES))), b"o" * 16, b"n" * 16
    assert [counts.add(3, old), counts.add(3, old), counts.get(3, old)] == [1, 2, 2]
    assert [counts.get(3 + MAX_WRITES, new), counts.add(3 + MAX_WRITES, new)] == [0, 1]
