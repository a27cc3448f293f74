"""Writes the scenarios that are too large or too many to keep as files."""

import random
from pathlib import Path

# The payloads of eight LTE modes, in bytes.
MODE_BYTES = (549, 775, 999, 1239, 1620, 1908, 2481, 3182)
CROWD_PHONES = 30_000


def untuned_crowd(directory: Path, seed: int) -> Path:
    """Uneven groups and layers, in worse seats for lower targets. Odd seeds vary their sizes."""
    draw = random.Random(seed)
    segment_ms, packet_bytes = draw.randrange(500, 2001, 100), draw.randrange(200, 1401)
    kbps = [draw.randrange(1500, 6000)]
    for _ in range(draw.randrange(1, 5)):
        kbps.insert(0, round(kbps[0] / draw.uniform(1.3, 2.6)))
    segment_bytes = kbps[-1] * segment_ms // 8
    text = f"seed = {seed}\nsegments = 30\nsegment_ms = {segment_ms}\ndeadline_ms = {segment_ms}\n"
    text += f"packet_bytes = {packet_bytes}\nbudget = {5 * segment_bytes // packet_bytes}\n"
    text += f"[video]\nlayer_kbps = {kbps}\nvariation = {0.3 * (seed % 2)}\n"
    weights = [draw.uniform(1, 4) ** 2 for _ in range(draw.randrange(2, 7))]
    for rank, weight in enumerate(weights):
        phones = round(CROWD_PHONES * weight / sum(weights))
        target = draw.randint(1, len(kbps)) if rank else len(kbps)
        loss = draw.uniform(0.03, 0.2) + 0.3 * draw.random() * (1 - target / len(kbps))
        text += f'[[group]]\nname = "g{rank}"\nphones = {phones}\ntarget_layer = {target}\n'
        text += f"loss = [{loss * draw.random():.3f}, {loss:.3f}]\n"
        text += f"burst_ms = {segment_ms * draw.uniform(0.07, 0.35) ** 2:.0f}\n"
    file = directory / f"crowd-{seed}.toml"
    file.write_text(text)
    return file


def eight_modes(directory: Path) -> Path:
    """Each faster mode is lost more often, and the more so in worse seats."""
    text = "budget = 900\n[video]\nlayer_kbps = [300, 1000, 2000, 4000]\n"
    for mode, size in enumerate(MODE_BYTES):
        text += f'[[mode]]\nname = "m{mode}"\npacket_bytes = {size}\n'
    for rank in range(4):
        losses = (min(1, 0.002 * 1.8 ** (mode + 1.5 * rank)) for mode in range(len(MODE_BYTES)))
        by_mode = ", ".join(f"m{mode} = {loss:.4f}" for mode, loss in enumerate(losses))
        text += f'[[group]]\nname = "g{rank}"\nphones = 10000\ntarget_layer = {4 - rank}\n'
        text += f"loss = [{0.05 * rank + 0.01:.2f}, {0.05 * rank + 0.06:.2f}]\n"
        text += f"burst_ms = {20 + 40 * rank}\nmode_loss = {{ {by_mode} }}\n"
    file = directory / "eight-modes.toml"
    file.write_text(text)
    return file


def spots(directory: Path, count: int) -> Path:
    """One group on so many traces of a minute, with 2% to 20% loss in fades of 80 ms."""
    folder = directory / f"spots-{count}"
    folder.mkdir()
    draw = random.Random(1)
    for spot in range(count):
        loss, trace = draw.uniform(0.02, 0.2), ""
        while len(trace) < 3000:
            trace += "0" * round(draw.expovariate(loss / (4 * (1 - loss))))
            trace += "1" * round(draw.expovariate(1 / 4))
        (folder / f"{spot}.txt").write_text(trace[:3000] + "\n")
    file = folder / "cell.toml"
    file.write_text(
        "budget = 500\n[video]\nlayer_kbps = [300, 1000, 2000]\n"
        '[[group]]\nname = "all"\nphones = 30000\ntarget_layer = 3\n'
        'trace = { file = "*.txt", format = "1-is-lost", interval_ms = 20 }\n'
    )
    return file
