"""What a vote or a verdict says of a block beside its code, as one byte. 0 says nothing, and
zeros at the end may be left out."""

from typing import Final

RETAINED: Final = 1
# Why an ABSENT block is so. Where nodes differ, the highest holds.
NEVER_STORED: Final = 2
LOST: Final = 3
EVICTED: Final = 4
EXPIRED: Final = 5
REVOKED: Final = 6
IN_FLIGHT: Final = 7
