"""Every request that a node takes, and how it tells them from those of a later release."""

from typing import get_args

from msgspec import ValidationError, msgpack

from kvpact.protocol.copies import AskOwed, Check, Copy, Hand, Load, Parcel, Roster
from kvpact.protocol.messages import (
    Abstain,
    Ask,
    AskClocks,
    AskLog,
    AskMap,
    Claim,
    Drop,
    Echo,
    Get,
    Hold,
    Identify,
    Lookup,
    Mark,
    Ping,
    Plain,
    Prefetch,
    Put,
    Release,
    Revoke,
    Settle,
    Trial,
    Unsupported,
    Walk,
    Watch,
    Withdraw,
)
from kvpact.protocol.queries import AskIdentities, AskStats, AskTenants, AskWiped
from kvpact.protocol.relays import Entrust, Forks
from kvpact.protocol.vouching import Doubt, Vouch

WriteRequest = Put | Ask | Claim | Settle | Abstain | Hold
BlockRequest = WriteRequest | Get | Lookup | Walk | Mark | Prefetch | Release | Withdraw | Drop
NodeRequest = Ping | AskClocks | Trial | Echo | Identify | AskStats | AskIdentities | AskMap | Hand
LogRequest = Revoke | AskLog | Vouch | Doubt
TenantRequest = AskWiped | AskTenants
CopyRequest = Check | Parcel | Load | Copy | Roster | AskOwed | Forks | Entrust
Request = BlockRequest | Watch | NodeRequest | LogRequest | CopyRequest | TenantRequest

_REQUEST_TAGS = {request.__struct_config__.tag for request in get_args(Request)}
_decode_request = msgpack.Decoder(Request).decode


class _AnyRequest(Plain):
    """Every request that a later release adds begins like this."""

    tag: int
    id: int


def decode_request(message: bytes) -> Request | Unsupported:
    """A request, or the reply to one that this release does not know. Raises DecodeError."""
    try:
        request: Request = _decode_request(message)
    except ValidationError as error:
        try:
            unknown = msgpack.decode(message, type=_AnyRequest)
        except ValidationError:
            raise error from None
        if unknown.tag in _REQUEST_TAGS:
            raise
        return Unsupported(unknown.id, f"this node knows no request {unknown.tag}; upgrade it")
    return request
