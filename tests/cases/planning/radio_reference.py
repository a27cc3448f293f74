"""The radio of docs/model.md the slow way, with nothing of the program's: exact Gaussian paths for
each tap, EESM over the whole band in each slot, and an ideal code."""

from dataclasses import dataclass

import numpy as np

# 3GPP TS 38.101-4, annex B.2.1: delays in ns, and powers in dB.
PROFILES = {
    "flat": ([0], [0]),
    "tdl-a30": (
        [0, 10, 15, 20, 25, 50, 65, 75, 105, 135, 150, 290],
        [-15.5, 0, -5.1, -5.1, -9.6, -8.2, -13.1, -11.5, -11, -16.2, -16.6, -26.2],
    ),
    "tdl-b100": (
        [0, 10, 20, 30, 35, 45, 55, 120, 170, 245, 330, 480],
        [0, -2.2, -0.6, -0.6, -0.3, -1.2, -5.9, -2.2, -0.8, -6.3, -7.5, -7.1],
    ),
    "tdl-c300": (
        [0, 65, 70, 190, 195, 200, 240, 325, 520, 1045, 1510, 2595],
        [-6.9, 0, -7.7, -2.5, -2.4, -9.9, -8, -6.6, -7.1, -13, -14.2, -16],
    ),
}


@dataclass
class Carrier:
    """In one MCS. `bits` are those of a block on each data element."""

    keys: dict
    band_mhz: float
    slot_ms: float
    block_bits: int
    bits: float
    modulation_bits: int

    @property
    def threshold_db(self):
        return 10 * np.log10(2**self.bits - 1) + 4.5


def on_5g(mhz, resource_blocks, mcs, block_bits, share=1):
    keys = {"standard": "5g-broadcast", "mhz": mhz, "spacing_khz": 15, "mcs": [mcs], "share": share}
    bits = block_bits / (102 * resource_blocks)
    modulation_bits = 2 if mcs < 10 else 4 if mcs < 17 else 6
    slot_ms = 1000 / 975 / share
    return Carrier(keys, 0.18 * resource_blocks, slot_ms, block_bits, bits, modulation_bits)


def on_nr(mhz, resource_blocks, mcs, block_bits):
    keys = {"standard": "nr-mbs", "mhz": mhz, "mcs": [mcs]}
    bits = block_bits / (108 * resource_blocks)
    modulation_bits = 2 if mcs < 10 else 4 if mcs < 17 else 6
    return Carrier(keys, 0.36 * resource_blocks, 0.5, block_bits, bits, modulation_bits)


def _clarke_paths(ms, doppler_hz):
    """Rows whose mix by complex Gaussian numbers has the autocorrelation J0."""
    lags = 2 * np.pi * doppler_hz * np.abs(np.subtract.outer(ms, ms)) / 1000
    waves = 32 + int(lags.max())
    angles = np.pi * (np.arange(waves) + 0.5) / waves
    powers, shapes = np.linalg.eigh(sum(np.cos(lags * np.cos(each)) for each in angles) / waves)
    kept = powers > 1e-7 * powers.max()
    return (shapes[:, kept] * np.sqrt(powers[kept] / 2)).T.astype(np.float32)


def _subband_powers(draw, blocks, paths, carrier, fading, antennas):
    ns, db = map(np.array, PROFILES[fading["profile"]])
    k = fading.get("rician_k", 0)
    powers = 10 ** (db / 10) / (10 ** (db / 10)).sum() / (k + 1)
    spread_us = np.sqrt(np.cov(ns, aweights=powers, ddof=0)) / 1000
    subbands = 24 + int(30 * carrier.band_mhz * spread_us)
    mhz = (np.arange(subbands) + 0.5) * carrier.band_mhz / subbands
    gains = np.sqrt(powers)[:, None] * np.exp(-2j * np.pi * np.outer(ns, mhz) / 1000)
    # From the taps' real and imaginary parts to those of the subbands.
    mix = np.block([[gains.real, gains.imag], [-gains.imag, gains.real]]).astype(np.float32)
    total = 0
    for _ in range(antennas):
        taps = draw.standard_normal((blocks * len(mix), len(paths)), np.float32) @ paths
        field = taps.reshape(blocks, len(mix), -1).transpose(0, 2, 1).reshape(-1, len(mix)) @ mix
        field[:, :subbands] += np.float32(np.sqrt(k / (k + 1)))
        field *= field
        total = total + field[:, :subbands] + field[:, subbands:]
    return total.reshape(blocks, -1, subbands) / np.float32(antennas)


def packets_heard(carrier, seat, ms, blocks):
    """In each block, of the packets whose slots begin at the rows of `ms`."""
    draw = np.random.default_rng(1)
    fading = seat["fading"] or {"profile": "flat", "doppler_hz": 0}
    paths = _clarke_paths(ms.ravel(), fading["doppler_hz"])
    beta = 10 ** (carrier.threshold_db / 10) / (
        -1.26 * np.log(1 - carrier.bits / carrier.modulation_bits)
    )
    heard = []
    at_once = max(2000 // ms.size, 1)
    while len(heard) < blocks:
        spells = ms.ravel() / (1000 * seat.get("drift_s", 10)) + draw.random((at_once, 1))
        offsets = seat.get("drift_db", 0) * draw.standard_normal((at_once, int(spells.max()) + 1))
        db = seat["sinr_db"] + np.take_along_axis(offsets, spells.astype(int), 1)
        ratios = (10 ** (db / 10) / beta).astype(np.float32)[..., None]
        if seat["fading"]:
            antennas = seat.get("antennas", 1)
            ratios = ratios * _subband_powers(draw, at_once, paths, carrier, fading, antennas)
        least = ratios.min(-1, keepdims=True)
        effective = least[..., 0] - np.log(np.exp(np.maximum(least - ratios, -60)).mean(-1))
        margin_db = 10 * np.log10(np.maximum(beta * effective, 1e-9)) - carrier.threshold_db
        bler = 1 / (1 + 9 * 9.0 ** np.clip(margin_db / 0.26, -20, 20))
        passes = draw.random(bler.shape) >= bler
        heard.extend(passes.reshape(at_once, *ms.shape).all(-1).sum(-1))
    return np.array(heard[:blocks])
