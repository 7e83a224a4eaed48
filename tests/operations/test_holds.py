"""What a rank makes of a node's word that its offload has ended there."""

import pytest

from kvpact.backends.native.answers import answer_fits
from kvpact.backends.task import CLAIM, OFFER, PUT, Batch, Task
from kvpact.executor.transfer.holds import Holds
from kvpact.keys.identity import tenant_id
from kvpact.protocol import codes
from kvpact.protocol.messages import Answer
from kvpact.protocol.terms import Terms


def one_block(terms=None):
    return Task(0, PUT, bytes(16), (), (), b"", None, terms=terms)


@pytest.mark.parametrize(
    ("terms", "code"),
    [(None, codes.NODE_UNHEALTHY), (Terms(tenant_id("acme")), codes.INCOMPLETE_WRITE)],
)
def test_a_node_is_not_blamed_for_a_write_that_it_may_have_erased(terms, code):
    holds, task = Holds(lambda: 0.0), one_block(terms)
    task.codes[:], task.nodes["node"] = codes.whole(codes.STORED), [0]
    holds.staged(task, "node", 0.0)
    holds.answered("node", [task], 0.0, [False])
    holds.withdraw_doubtful(task, lambda _: False)
    assert task.codes[0] == code


@pytest.mark.parametrize("step", [CLAIM, PUT, OFFER])
@pytest.mark.parametrize(
    "code", [codes.UNSUPPORTED, codes.NO_SECOND_COPY, codes.OUTLASTS, codes.CLOCK]
)
def test_the_code_of_a_verdict_that_came_first_costs_no_link(step, code):
    assert answer_fits(Batch(one_block(), "node", step, [0]), Answer(1, codes.whole(code)))
