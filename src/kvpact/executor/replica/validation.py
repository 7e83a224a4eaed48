"""What a peer's message must satisfy, beyond its types, before the agreement may see it."""

from kvpact import codes
from kvpact.agreement.messages import (
    KINDS,
    PAIRED_SERIES,
    SERIES,
    Accept,
    Append,
    Entry,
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

MAX_ROUND = 1 << 48

_VOTES = bytes(range(codes.STAGED, codes.UNDECIDED)) + bytes((codes.OVERLOADED, codes.DEADLINE))
_VERDICTS = bytes(range(codes.STORED, codes.UNDECIDED)) + bytes((codes.OVERLOADED, codes.DEADLINE))


def is_valid(message: object, size: int) -> bool:
    match message:
        case Report():
            return (
                len(message.seen) == len(message.floors) == SERIES
                and (not message.offers or all(0 <= o.kind < KINDS for o in message.offers))
                and (not message.delayed or all(0 <= op[0] < SERIES for op in message.delayed))
                and _coded(message.votes, _VOTES)
            )
        case Append():
            for pairing in message.pairings:
                if len(pairing.handles) != size or not _names_or_fails(pairing):
                    return False
            return _coded(message.entries, _VERDICTS)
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
        return codes.HIT < pairing.code < codes.UNDECIDED
    return PAIRED_SERIES <= pairing.operation[0] < SERIES


def _coded(items: list[Vote] | list[Entry], allowed: bytes) -> bool:
    for item in items:
        if item.plan:
            decode_match_result(item.plan)  # a failure here closes the link too
        if not (0 <= item.operation[0] < SERIES and item.codes) or item.codes.strip(allowed):
            return False
    return True
