"""The order in which a busy loop begins operations."""

from kvpact.executor.operations.backlog import BEGUN_A_TURN, NEW_A_TURN, Backlog


def test_calls_that_follow_a_match_go_first_but_starve_no_new_request():
    backlog = Backlog()
    for handle in range(200):
        backlog.add(handle, is_new_request=handle < 100)
    backlog.remove(0)
    following = range(100, 100 + BEGUN_A_TURN - NEW_A_TURN)
    begun = list(backlog.take_some())
    assert begun == [*following, *range(1, 1 + NEW_A_TURN)]
    while backlog.waiting:
        begun += backlog.take_some()
    assert sorted(begun) == list(range(1, 200)) and not backlog.firsts()
