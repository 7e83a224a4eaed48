"""What remains of bugs that are fixed in part. See the README.

Only a test's last line may fail. It has an error of its own, since the rigs assert too.
"""

import pytest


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
