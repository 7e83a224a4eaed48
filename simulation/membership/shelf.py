"""A simulated node's blocks, as a handover reads and writes them."""

from kvpact.wire.store_messages import Piece

BLOCKS_A_PIECE = 2


class Blocks(dict):
    """Writes by name. It tells of each that goes, as the index does."""

    on_loss = None

    def pop(self, name, default=None):
        if self.on_loss:
            self.on_loss(name)
        return super().pop(name, default)


class Shelf:
    def __init__(self, world, directory):
        self._world, self._directory, self._lost = world, directory, set()
        directory.blocks.on_loss = None

    @property
    def has_lost_track(self):
        return self._world.clock.now < self._directory.suspected_until_s

    is_unsure = has_lost_track  # since every suspicion is wrong, and ends soon

    def scan(self):
        yield list(self._directory.blocks)

    def unsettled(self):
        return set(self._directory.in_doubt)

    def read(self, names, offset):
        """A piece's data is the writes themselves."""
        blocks, held = self._directory.blocks, []
        for count, name in enumerate(names, 1):  # noqa: B007
            held += [name] * (name in blocks and not self.has_lost_track)
            if len(held) == BLOCKS_A_PIECE:
                break
        writes = [blocks[name] for name in held]
        piece = Piece(b"", b"", 1, 1, 0, b"".join(held), b"", b"", b"", 0, writes)
        return count, piece if held else None

    def drop(self, names):
        for name in names if self._world.drops_given else ():
            self._directory.blocks.pop(name)

    def note_map(self):
        """No simulated machine is put back from a snapshot."""

    def watch(self, watching):
        self._lost = set()
        self._directory.blocks.on_loss = self._lost.add if watching else None

    def write(self, names, piece):
        for name, write in zip(names, piece.data, strict=True):
            if name not in self._lost and name not in self._directory.blocks:
                self._directory.blocks[name] = write
                self._world.counts["copied"] += 1
