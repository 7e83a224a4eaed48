"""What remains of bugs that are fixed in part. See the README.

Only a test's last line may fail. It has an error of its own, since the rigs assert too.
"""

import pytest

from simulation.membership import World
from simulation.membership.stories import form


class RemainderError(Exception):
    pass


def remainder_of(bug, strict=True):
    return pytest.mark.xfail(reason=bug, raises=RemainderError, strict=strict)


def given(holds, otherwise):
    if not holds:
        pytest.fail(otherwise)


def promised(holds, otherwise):
    if not holds:
        raise RemainderError(otherwise)


@pytest.mark.slow
@remainder_of("K698")
def test_a_copy_gives_way_to_an_original_that_was_paused_for_long():
    with World(0) as world:
        first = form(world, 3, durable=True)[0]
        world.disturb()
        first.pause(15)
        twin = world.start(first, world.new_host(), first.directory.copy(world.rng))
        world.wait(25)
        given(first.was_refused != twin.was_refused, "not just one of them has given way")
        promised(twin.was_refused, "the original has exited")
