"""What has become of a write that a giver has offered. Any other code says why it failed."""

from typing import Final

from kvpact.protocol import codes

KEPT: Final = codes.HIT
IN_DOUBT: Final = codes.STORED  # both have it, and the giver has no verdict
SAVING: Final = codes.STAGED  # the taker has it, but has yet to get it on a disk, or its verdict
UNRETAINED: Final = codes.REFUSED  # the taker has it, but no room to retain it as the giver does
UNWANTED: Final = codes.RETIRED  # the taker's log revokes it, or its quota there holds no block
PUT_OFF: Final = codes.OVERLOADED  # in place of stamps, the answer may have a distance: `moves.py`
GONE: Final = codes.ABSENT  # the giver no longer has it
