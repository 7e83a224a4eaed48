"""Which opening of each rank this one knows. It is in shared memory, so it outlives the executor.

`client/generations.py` says what a company is for.
"""

from kvpact.ipc.channel import COMPANY, COMPANY_OF_VOUCH, PRESENT
from kvpact.ipc.records import Openings, Token


class Company:
    def __init__(self, words: memoryview, size: int) -> None:
        self._words = words
        self._size = size

    @property
    def openings(self) -> Openings:
        return tuple(self._words[COMPANY : COMPANY + self._size])

    def follow(self, token: Token) -> None:
        """A rank that vouches takes those that are present as its company."""
        if token.vouches != self._words[COMPANY_OF_VOUCH]:
            for rank in range(self._size):
                self._words[COMPANY + rank] = token.present[rank] or self._words[PRESENT + rank]
            self._words[COMPANY_OF_VOUCH] = token.vouches

    def met(self, rank: int, opening: int) -> None:
        """`opening` is 0 once the rank has ended."""
        self._words[COMPANY + rank] = self._words[COMPANY + rank] or opening
        self._words[PRESENT + rank] = opening
