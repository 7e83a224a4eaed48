"""Why a match found no more."""

from kvpact.executor.matching.answers import Answers
from kvpact.protocol import details
from kvpact.protocol.messages import HELD


def cause_of_miss(answers: Answers) -> int:
    """What the nodes say of the first missing block, or 0 if none says anything."""
    at, cause = answers.hits, 0
    for question in answers.questions:
        if question.reach and (causes := question.reach.causes) is not None:
            cause, skipped = cause or details.NEVER_STORED, 0
            for start, stop in question.spans if causes else ():
                if start <= at < stop:
                    cause = max([cause, *causes[skipped + at - start :][:1]])
                skipped += stop - start
    # The chain was stored beyond this block, though its node has never heard of it.
    for question in answers.holders if cause == details.NEVER_STORED else ():
        if HELD in question.holdings[at:]:
            return details.LOST
    return cause
