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
from kvpact.executor.gate import GateNews
from kvpact.executor.placing import decode_match_result

MAX_ROUND = 1 << 48

_VOTES = bytes(range(codes.STAGED, codes.UNDECIDED)) + codes.whole(codes.OVERLOADED)
_VERDICTS = bytes(range(codes.STORED, codes.UNDECIDED)) + codes.whole(codes.OVERLOADED)


def is_valid(message: object, size: int) -> bool:
    match message:
        case Report():
            return (
                len(message.seen) == len(message.floors) == SERIES
                and all(0 <= offer.kind < KINDS for offer in message.offers)
                and all(_coded(vote, _VOTES) for vote in message.votes)
            )
        case Append():
            return all(_coded(entry, _VERDICTS) for entry in message.entries) and all(
                len(pairing.handles) == size and _names_or_fails(pairing)
                for pairing in message.pairings
            )
        case GateNews():
            numbers = (message.pressure, message.retry_after_s, message.turned_away)
            return all(0 <= number <= 1 for number in numbers) and len(message.judged) == SERIES
        case Status():
            return message.promised[0] < MAX_ROUND
        case Prepare() | Accept() if message.ballot[0] >= MAX_ROUND:
            return False
        case Promise() | Accept() | Sealed():
            return all(_coded(entry, _VERDICTS) for entry in message.tail.entries)
    return True


def _names_or_fails(pairing: Pairing) -> bool:
    if pairing.operation is None:
        return codes.HIT < pairing.code < codes.UNDECIDED
    return PAIRED_SERIES <= pairing.operation[0] < SERIES


def _coded(item: Vote | Entry, allowed: bytes) -> bool:
    if item.plan:
        decode_match_result(item.plan)  # a failure here closes the link too
    return 0 <= item.operation[0] < SERIES and bool(item.codes) and not item.codes.strip(allowed)
