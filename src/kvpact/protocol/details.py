"""What a vote or a verdict says of a block beside its code, as one byte. 0 says nothing, and
zeros at the end may be left out."""

from typing import Final

RETAINED: Final = 1
