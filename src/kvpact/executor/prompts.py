"""The shared prefixes that this rank's walks have met lately, so that later ones can ask ahead, and
whether the replica reloads such prefixes or keeps them itself."""

from collections import OrderedDict, deque
from dataclasses import dataclass

MAX_PROMPTS = 256
UNREAD_WALKS = 4  # in a row; the engine then evidently keeps the prompt itself
UNREAD_BEGINNINGS = 32  # the same for walks that found any chain's first block


@dataclass(slots=True)
class Prompt:
    """A shared prefix, as the last walk through it found it."""

    length: int
    last_hash: bytes
    heads: list[int]
    viral: int  # the length whose stripes were asked about
    unread: int = 0  # walks since the replica last reloaded it


class Prompts:
    def __init__(self) -> None:
        self._prompts: OrderedDict[bytes, Prompt] = OrderedDict()  # by first hash; latest last
        self._beginnings: deque[bytes] = deque(maxlen=UNREAD_BEGINNINGS)  # found by the last walks
        self._unread_beginnings = UNREAD_BEGINNINGS

    @property
    def reads_beginnings(self) -> bool:
        """Whether the replica has lately reloaded any chain from its first block."""
        return self._unread_beginnings < UNREAD_BEGINNINGS

    def found_beginning(self, first_hash: bytes) -> None:
        self._beginnings.append(first_hash)
        self._unread_beginnings += 1

    def find(self, hashes: list[bytes]) -> Prompt | None:
        """The one that this chain begins with."""
        prompt = self._prompts.get(hashes[0])
        if prompt and hashes[prompt.length - 1 : prompt.length] == [prompt.last_hash]:
            return prompt
        return None

    def is_read(self, first_hash: bytes) -> bool:
        """Stripes spread a prompt's reloads. Without those, asking about them gains nothing."""
        prompt = self._prompts.get(first_hash)
        return prompt is None or prompt.unread < UNREAD_WALKS

    def walked(self, first_hash: bytes, prompt: Prompt) -> None:
        if earlier := self._prompts.pop(first_hash, None):
            prompt.unread = earlier.unread + 1
        self._prompts[first_hash] = prompt
        if len(self._prompts) > MAX_PROMPTS:
            self._prompts.popitem(last=False)

    def reloaded(self, first_hash: bytes) -> None:
        if prompt := self._prompts.get(first_hash):
            prompt.unread = 0
        if first_hash in self._beginnings:
            self._unread_beginnings = 0
