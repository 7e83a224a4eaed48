"""The order in which a busy loop begins operations."""

from kvpact.executor.operations.backlog import BEGUN_A_TURN, NEW_A_TURN, SHORT_LINE, Backlog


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


def test_each_new_request_pushes_out_one_that_is_late_but_a_short_line_stays():
    backlog = Backlog()
    for handle in range(BEGUN_A_TURN + 30):
        backlog.add(handle, is_new_request=True)
    first = len(list(backlog.take_some()))
    assert not list(backlog.push_out(lambda _: True))  # one burst is served whole
    for handle in (100, 101, 101):
        backlog.add(handle, is_new_request=True)
    backlog.add(102, is_new_request=False)
    assert not list(backlog.push_out(lambda _: False))
    assert list(backlog.push_out(lambda _: True)) == [first, first + 1]
    while backlog.waiting:
        list(backlog.take_some())
    for handle in range(200, 300):
        backlog.add(handle, is_new_request=handle > 200)
    list(backlog.push_out(lambda _: True))
    assert list(backlog.take_some()) == [200, *range(300 - SHORT_LINE, 300)]
