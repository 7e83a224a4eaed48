"""Who writes a block that several `if_absent` offloads want to. Pure: no I/O and no clock.

Each position of an offload is decided once, so that all its ranks hear the same. The first to ask
writes the block, and the others wait for its verdict. A rival that goes quiet may be overtaken
until its write is complete. From then on it may have been reported `stored`, so those who cannot
wait any longer fail. An overtaken writer goes on sending, so a write is judged again when all its
slices have come, and the first to get that far wins.
"""

from collections.abc import Mapping
from itertools import repeat

from kvpact import codes
from kvpact.store.published import Published
from kvpact.store.staging import NOT_SERVED, Staging, Writes
from kvpact.timing import ORPHANED_S, OVERTAKE_S, STILL_S

_WAIT = 0  # no answer yet


class Claims:
    def __init__(
        self,
        published: Published,
        in_doubt: Mapping[bytes, tuple[Writes, ...]],
        stagings: Mapping[bytes, Staging],
    ) -> None:
        self._published = published
        self._in_doubt = in_doubt
        self._stagings = stagings
        self._owners: dict[bytes, Staging] = {}  # by block

    def decide(
        self, staging: Staging, positions: list[int], blocks: list[bytes], now: float
    ) -> tuple[bytes, list[bytes]]:
        """A code for each block, and the blocks that are a HIT for the first time."""
        answers = staging.answers
        outcome = bytes(map(answers.get, positions, repeat(0)) if answers else len(positions))
        if NOT_SERVED not in blocks:
            if 0 not in outcome:
                return outcome, []
            if outcome.count(0) == len(outcome) and self._all_unknown(blocks):
                self._grant(staging, positions, blocks, now)
                return bytes([codes.STAGED]) * len(blocks), []
        return self._decide_each(staging, positions, blocks, now)

    def release(self, staging: Staging, blocks: list[bytes]) -> None:
        """The offload will not write these, so nobody need wait for it."""
        owners = self._owners
        for block in blocks:
            if owners.get(block) is staging:
                del owners[block]

    def writers(self, blocks: list[bytes]) -> set[Staging]:
        """The offloads that have won any of these blocks, or have a complete write of one."""
        in_doubt, writers = self._in_doubt, set(filter(None, map(self._owners.get, blocks)))
        tags = {writes.tag for block in in_doubt.keys() & blocks for writes in in_doubt[block]}
        return writers | {self._stagings[tag] for tag in tags}

    def none_written(self, blocks: list[bytes]) -> bool:
        """Whether no write of any of these blocks is complete."""
        published = self._published.segments.first(blocks)
        return published is None and self._in_doubt.keys().isdisjoint(blocks)

    def objections(self, staging: Staging, blocks: list[bytes], now: float) -> bytes:
        """STAGED for each claimed write that may become complete, and otherwise why not."""
        return bytes(
            self._objection(staging, block, stamp > 0, now) or codes.RIVAL_WRITE
            for block, stamp in zip(blocks, self._stamps(blocks), strict=True)
        )

    def _all_unknown(self, blocks: list[bytes]) -> bool:
        return self._owners.keys().isdisjoint(blocks) and self.none_written(blocks)

    def _stamps(self, blocks: list[bytes]) -> list[int]:
        stamps = [0] * len(blocks)  # no write has stamp 0
        for at, segment, start, stop in self._published.stretches(blocks):
            stamps[at : at + stop - start] = segment.stamps[start:stop]
        return stamps

    def _decide_each(
        self, staging: Staging, positions: list[int], blocks: list[bytes], now: float
    ) -> tuple[bytes, list[bytes]]:
        outcome, present = bytearray(), []
        for position, block, stamp in zip(positions, blocks, self._stamps(blocks), strict=True):
            code = staging.answers.get(position) if block else codes.NODE_UNHEALTHY
            if code is None:
                code = self._judge(staging, block, stamp > 0, now)
                if code == codes.STAGED:
                    self._grant(staging, [position], [block], now)
                elif code != _WAIT:
                    staging.answer([position], code)
                if code == codes.HIT:
                    staging.stamps[position] = stamp
                    present.append(block)
            outcome.append(code or codes.RIVAL_WRITE)
        return bytes(outcome), present

    def _objection(self, staging: Staging, block: bytes, present: bool, now: float) -> int:
        """What the block's complete writes mean for another. STAGED if they allow it."""
        if not (in_doubt := self._in_doubt.get(block)):
            return codes.HIT if present else codes.STAGED
        # A rival that is rewriting the block leaves it here whether it is stored or fails.
        # But if the rival has gone quiet its verdict may never come, and then the block goes.
        if present and now - self._stagings[in_doubt[0].tag].progress_s < OVERTAKE_S:
            return codes.HIT
        for writes in in_doubt:
            rival = self._stagings[writes.tag]
            if rival is not staging and now - rival.heard_s < ORPHANED_S:
                patience_s = STILL_S * (1 if _goes_first(staging, rival) else 2 / 3)
                return _WAIT if now - rival.progress_s < patience_s else codes.RIVAL_WRITE
        return codes.STAGED

    def _judge(self, staging: Staging, block: bytes, present: bool, now: float) -> int:
        if present or block in self._in_doubt:
            return self._objection(staging, block, present, now)
        if (rival := self._owners.get(block, staging)) is staging:
            return codes.STAGED
        patience_s = OVERTAKE_S * (2 / 3 if _goes_first(staging, rival) else 1)
        return _WAIT if now - rival.progress_s < patience_s else codes.STAGED

    def _grant(
        self, staging: Staging, positions: list[int], blocks: list[bytes], now: float
    ) -> None:
        self._owners.update(dict.fromkeys(blocks, staging))
        staging.claimed += blocks
        staging.progress_s = now
        staging.answer(positions, codes.STAGED)


def _goes_first(staging: Staging, rival: Staging) -> bool:
    """Two offloads that each won a block of the other's would wait for ever. So the wait for a
    rival that gets no further is bounded, and the tags decide which wait runs out first."""
    return staging.offload.tag < rival.offload.tag
