"""Whether a node's answer fits the batch that it speaks of. One that does not costs its link."""

from typing import TypeVar

from kvpact.backends.task import CLAIM, COPY, GET, LOOKUP, OFFER, PUT, WALK, Batch
from kvpact.protocol import codes
from kvpact.protocol.keeping import RETAINED_HIT
from kvpact.protocol.messages import HELD, Answer, Reach

Reply = TypeVar("Reply", Answer, Reach)

_NEGATIVE = bytes(
    (*range(codes.ABSENT, codes.UNDECIDED), codes.OVERLOADED, codes.DEADLINE, codes.MOVED)
)
# A rank whose offload has already failed is answered with the code of that verdict.
_FAILED = _NEGATIVE + bytes((codes.UNSUPPORTED, codes.NO_SECOND_COPY, codes.OUTLASTS, codes.CLOCK))
_ALLOWED = {
    CLAIM: _FAILED + bytes((codes.STAGED, codes.HIT)),
    PUT: _FAILED + bytes((codes.STAGED, codes.STORED, codes.HIT)),
    OFFER: _FAILED + bytes((codes.STAGED, codes.STORED, codes.HIT)),
    GET: _NEGATIVE + bytes((codes.HIT, codes.WRONG_KEY)),
    COPY: _NEGATIVE + bytes((codes.HIT, codes.UNSUPPORTED)),
    LOOKUP: _NEGATIVE + bytes((codes.HIT, codes.OUTLASTS, codes.CLOCK)),
}


def answer_fits(batch: Batch, answer: Answer) -> bool:
    blocks, allowed = len(answer.codes), _ALLOWED[batch.step]
    if batch.step is LOOKUP and batch.task.terms and batch.task.terms.retain_s:
        allowed += codes.whole(RETAINED_HIT)
    return (
        answer.start >= 0
        and (blocks > 0 or batch.step is COPY)  # which has then got further
        and blocks <= len(batch.positions) - max(answer.start, batch.answered)
        and (len(answer.stamps) == 8 * blocks or not (answer.stamps or codes.HIT in answer.codes))
        and not answer.codes.strip(allowed)
    )


def reach_fits(batch: Batch, reach: Reach) -> bool:
    lasts = reach.shared, reach.viral, reach.retained, reach.paired
    if reach.forks or reach.marks or any(lasts):
        numbers = (*reach.forks, *reach.marks, *lasts)
        if min(numbers) < 0 or max(numbers) > len(reach.held):
            return False
    return (
        batch.step is WALK
        and len(reach.held) == len(batch.positions)
        and len(reach.stamps) == 8 * reach.held.count(HELD)
    )


def without_hits(batch: Batch, reply: Reply) -> Reply:
    """For a date that was behind. An offload fails, since its writes would end early."""
    if isinstance(reply, Reach):
        reply.held, reply.stamps = reply.held.replace(HELD, b"\0"), b""
        reply.forks, reply.shared, reply.viral, reply.retained, reply.paired = [], 0, 0, 0, 0
    elif batch.task.amends_offload:
        reply.codes = codes.whole(codes.CLOCK) * len(reply.codes)
    else:
        reply.codes = reply.codes.replace(codes.whole(codes.HIT), codes.whole(codes.ABSENT))
    return reply
