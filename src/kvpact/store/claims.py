"""Who writes a block that several `if_absent` offloads want to. Pure: no I/O and no clock.

Each position of an offload is decided once, so that all its ranks hear the same. A claim only
saves work: if two offloads do write one block, they are ordinary rivals.
"""

from collections.abc import Mapping
from itertools import repeat

from kvpact import codes
from kvpact.store.published import Published
from kvpact.store.staging import NOT_SERVED, Staging, Writes

# Two offloads that each won a block of the other's would wait for ever, so the lower tag
# overtakes a rival that has gone quiet. Anyone overtakes one that stays so.
OVERTAKE_S = 0.15
ABANDONED_CLAIM_S = 0.5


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
        outcome = bytes(map(staging.answers.get, positions, repeat(0)))
        if NOT_SERVED not in blocks:
            if 0 not in outcome:
                return outcome, []
            if not any(outcome) and self._all_unknown(blocks):
                self._grant(staging, positions, blocks, now)
                return bytes([codes.STAGED]) * len(blocks), []
        return self._decide_each(staging, positions, blocks, now)

    def release(self, staging: Staging) -> None:
        owners = self._owners
        for block in staging.claimed:
            if owners.get(block) is staging:
                del owners[block]

    def _all_unknown(self, blocks: list[bytes]) -> bool:
        return (
            self._published.segments.first(blocks) is None
            and self._owners.keys().isdisjoint(blocks)
            and self._in_doubt.keys().isdisjoint(blocks)
        )

    def _decide_each(
        self, staging: Staging, positions: list[int], blocks: list[bytes], now: float
    ) -> tuple[bytes, list[bytes]]:
        stamps = [0] * len(blocks)  # no write has stamp 0
        for at, segment, start, stop in self._published.stretches(blocks):
            stamps[at : at + stop - start] = segment.stamps[start:stop]
        outcome, present = bytearray(), []
        for position, block, stamp in zip(positions, blocks, stamps, strict=True):
            code = staging.answers.get(position) if block else codes.NODE_UNHEALTHY
            if code is None:
                code = self._judge(staging, block, stamp > 0, now)
                if code == codes.STAGED:
                    self._grant(staging, [position], [block], now)
                elif code == codes.HIT:
                    staging.answer([position], code)
                    staging.stamps[position] = stamp
                    present.append(block)
            outcome.append(code)
        return bytes(outcome), present

    def _judge(self, staging: Staging, block: bytes, present: bool, now: float) -> int:
        in_doubt = self._in_doubt.get(block)
        # A rival that is rewriting the block leaves it here whether it is stored or fails. But if
        # the rival has gone quiet its verdict may never come, and then the block goes.
        if present and (
            not in_doubt or now - self._stagings[in_doubt[0].tag].progress_s < ABANDONED_CLAIM_S
        ):
            return codes.HIT
        rival = self._owners.get(block) or (self._stagings[in_doubt[-1].tag] if in_doubt else None)
        if rival and rival is not staging:
            first = staging.offload.tag < rival.offload.tag
            if now - rival.progress_s < (OVERTAKE_S if first else ABANDONED_CLAIM_S):
                return codes.RIVAL_WRITE
        return codes.STAGED

    def _grant(
        self, staging: Staging, positions: list[int], blocks: list[bytes], now: float
    ) -> None:
        self._owners.update(dict.fromkeys(blocks, staging))
        staging.claimed += blocks
        staging.progress_s = now
        staging.answer(positions, codes.STAGED)
