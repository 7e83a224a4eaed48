"""For tests that are expected to fail. They tell "the bug showed" from "the scene failed"."""

import pytest


class BugShowed(Exception):
    pass


def open_bug(reason, strict=True):
    """Any other exception fails the test, an `assert` too. So does a pass, if it is strict."""
    return pytest.mark.xfail(reason=reason, strict=strict, raises=BugShowed)


def promised(holds, about=""):
    """In place of the one `assert` that the bug breaks."""
    __tracebackhide__ = True
    if not holds:
        raise BugShowed(about)
