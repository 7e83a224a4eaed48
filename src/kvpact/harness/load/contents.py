"""Bytes that compress as a real KV cache of each type does.

Real values are close to normal, with a scale that differs between channels. Signs and mantissas are
then noise, and only the exponents can shrink.
"""

import numpy as np
from numpy.typing import NDArray

# What a replica with such contents gives as its namespace's `dtype`.
DTYPES = {"random": "uint8", "bfloat16": "bfloat16", "float16": "float16", "fp8": "float8_e4m3fn"}
CHANNELS = 128
SCALE_SPREAD = 0.5  # of the channels' scales, in powers of two; journal/bench-0.9.md has the fit
_FP8_LARGEST = 448.0


def draw_contents(contents: str, size: int, seed: int) -> bytes:
    rng = np.random.default_rng(seed)
    if contents == "random":
        return rng.bytes(size)
    count = size if contents == "fp8" else (size + 1) // 2
    values = rng.standard_normal((-(-count // CHANNELS), CHANNELS), np.float32)
    values *= _scales()
    encode = {"bfloat16": _bfloat16, "float16": _float16, "fp8": _fp8}[contents]
    return encode(values)[:size]


def _scales() -> NDArray[np.float32]:
    """The same for every seed, so that all ranks' slices shrink alike."""
    powers = SCALE_SPREAD * np.random.default_rng(0).standard_normal(CHANNELS, np.float32)
    return np.asarray(2**powers, np.float32)


def _bfloat16(values: NDArray[np.float32]) -> bytes:
    return (values.view(np.uint32) + 0x8000 >> 16).astype("<u2").tobytes()


def _float16(values: NDArray[np.float32]) -> bytes:
    return values.astype("<f2").tobytes()


def _fp8(values: NDArray[np.float32]) -> bytes:
    """e4m3. Its exponent's bias is 8 less than float16's, so it is the top of a scaled float16."""
    scaled = (np.abs(values).clip(0, _FP8_LARGEST) / 256).astype(np.float16).view(np.uint16)
    return bytes((scaled + 0x40 >> 7).astype(np.uint8) | (values < 0).astype(np.uint8) << 7)
