"""A shared prompt whose offload is repeated after the store has copied it."""

from itertools import count

import pytest
from cluster import agreed, eventually

from kvpact.keys.forms import place_of

BLOCKS = 8


class CopiedPrompt:
    def __init__(self, writer, reader, name=b"prompt a"):
        self._writer, self._reader, self._chats = writer, reader, count()
        self._hashes = [name + b"%d" % n for n in range(BLOCKS)]
        self._keys = writer.run("match", self._hashes).keys
        assert all(agreed(list(map(self._offload, writer.ranks))).ok)
        self.wait_for_a_copy()

    def wait_for_a_copy(self):
        def has_copy():
            return len({place_of(keys[0]) for keys in self.found}) > 1

        self.found = set()
        eventually(lambda: [self.chat() for _ in range(8)] and has_copy())

    def chat(self):
        """Returns its hits."""
        done = self._reader.run("match", [*self._hashes, b"chat %d" % next(self._chats)])
        if done.leading_hits:
            self.found.add(done.keys[: done.leading_hits])
        return done.leading_hits

    def keeps_its_copies(self):
        return all(all(self._reader.run("reload", keys, range(BLOCKS)).ok) for keys in self.found)

    def repeat(self):
        with pytest.raises(ValueError, match="new label"):
            self._offload(self._writer.ranks[0])

    def is_gone(self):
        """Also for the keys of earlier matches."""
        hits = sum(self.chat() for _ in range(8))
        reloads = [self._reader.run("reload", keys, range(len(keys))) for keys in self.found]
        return not hits and not any(any(done.ok) for done in reloads)

    def store_again(self):
        keys = self._reader.run("match", self._hashes).keys
        return all(self._reader.run("offload", keys, range(BLOCKS)).ok)

    def _offload(self, rank):
        return rank.offload(None, self._keys, range(BLOCKS), label="a")
