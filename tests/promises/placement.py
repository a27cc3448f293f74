"""Where each phone stands in its group's range of loss, from 0 for the best place to 1.

No command shows it. It is the first number of a SplitMix64 stream (Steele, Lea and Flood, 2014),
keyed by the seed and the phone, whose output the product pins.
"""

import numpy as np
from numpy.typing import NDArray

PLACEMENT_STREAM = 1
FRACTION_BITS = 53

Words = NDArray[np.uint64]


def placements(seed: int, phones: slice) -> NDArray[np.float64]:
    fractions = first_draws(PLACEMENT_STREAM, seed, phones) >> np.uint64(64 - FRACTION_BITS)
    return fractions.astype(np.float64) / 2.0**FRACTION_BITS


def first_draws(stream: int, seed: int, keys: slice) -> Words:
    numbers = np.arange(keys.start, keys.stop, dtype=np.uint64)
    state = np.full_like(numbers, stream)
    for key in (np.full_like(numbers, seed), numbers):
        state = _next(state) ^ key
    return _next(_next(state))


def _next(state: Words) -> Words:
    bits = state + np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ (bits >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return bits ^ (bits >> np.uint64(31))
