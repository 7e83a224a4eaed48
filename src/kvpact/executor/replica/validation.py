"""What a peer's message must satisfy, beyond its types, before the agreement may see it."""

from kvpact.agreement.messages import (
    PAIRED_SERIES,
    STAMP_BYTES,
    Accept,
    Append,
    Entry,
    Held,
    Pairing,
    Prepare,
    Promise,
    Report,
    Sealed,
    Status,
    Vote,
)
from kvpact.executor.matching.placing import decode_match_result
from kvpact.executor.replica.welcome import LoadNews
from kvpact.protocol import codes

MAX_ROUND = 1 << 48

_LATER_CODES = bytes(
    (
        codes.OVERLOADED,
        codes.DEADLINE,
        codes.REPEATED,
        codes.WRONG_KEY,
        codes.NO_SECOND_COPY,
        codes.UNSUPPORTED,
        codes.OUTLASTS,
        codes.CLOCK,
    )
)
_VOTES = bytes(range(codes.STAGED, codes.UNDECIDED)) + _LATER_CODES
_VERDICTS = bytes(range(codes.STORED, codes.UNDECIDED)) + _LATER_CODES
_NOES = frozenset(code for code in _VERDICTS if code > codes.HIT)


def is_valid(message: object) -> bool:
    match message:
        case Append():
            if not all(map(_names_or_fails, message.pairings)):
                return False
            return not message.entries or _coded(message.entries, _VERDICTS)
        case Held():
            return True
        case Report():
            return _coded(message.votes, _VOTES) and all(o.code in _NOES for o in message.offers)
        case LoadNews():
            numbers = (message.pressure, message.retry_after_s, message.turned_away)
            return all(0 <= number <= 1 for number in numbers)
        case Status():
            return message.promised[0] < MAX_ROUND
        case Prepare() | Accept() if message.ballot[0] >= MAX_ROUND:
            return False
        case Promise() | Accept() | Sealed():
            return _coded(message.tail.entries, _VERDICTS)
    return True


def _names_or_fails(pairing: Pairing) -> bool:
    if pairing.operation is None:
        return pairing.code in _NOES
    return pairing.operation[0] >= PAIRED_SERIES


def _coded(items: list[Vote] | list[Entry], allowed: bytes) -> bool:
    for item in items:
        if item.plan:
            decode_match_result(item.plan)  # a failure here closes the link too
        if item.codes.strip(allowed) or len(item.stamps) not in (0, STAMP_BYTES * len(item.codes)):
            return False
    return True
