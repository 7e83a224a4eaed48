"""Operators' commands on a node whose drive is well, but slow."""

from unittest.mock import patch

import pytest

from kvpact.cluster.map.storemap import Volume
from kvpact.cluster.operator import confirmations
from kvpact.protocol import codes
from kvpact.protocol.messages import Answer, Revoke
from kvpact.protocol.revocations import erasure


@pytest.mark.xfail(reason="K1300", strict=True, raises=AssertionError)
def test_a_ban_that_is_in_force_and_still_being_saved_is_asked_about_again():
    volume, outcomes = Volume("name", "127.0.0.1:1", 1), {}
    with patch.object(confirmations, "_recognize", lambda *_: iter(())):
        errand = confirmations.confirm(volume, erasure(bytes(12), 1), None, outcomes)
        if not isinstance(next(errand).request, Revoke):
            pytest.fail("it has not asked")
        try:
            errand.send(Answer(1, codes.whole(codes.NODE_UNHEALTHY)))
        except StopIteration:
            assert outcomes[volume].may_pass
