"""Prints sizes.csv: the bytes of four layers in each second of a made-up match of 90 minutes."""

import argparse
import math
import random

SEGMENTS = 5400
# What each layer adds, in the mean.
LAYER_KBPS = (300, 700, 1000, 2000)
# How strongly each layer follows the picture. The encoder holds the base steadier than the top.
RESPONSES = (0.7, 0.85, 1.0, 1.1)
SCENE_SECONDS = 25
# Confetti, or a fast pan across the crowd.
SECONDS_BETWEEN_PEAKS = 700
KEY_FRAME = 1.2


def complexities(draw: random.Random) -> list[float]:
    """Logarithms: a level for each scene, motion that drifts within it, and rare peaks."""
    scene = motion = peak = 0.0
    levels = []
    for segment in range(SEGMENTS):
        if draw.random() < 1 / SCENE_SECONDS:
            scene = draw.gauss(0, 0.14)
        motion = 0.8 * motion + draw.gauss(0, 0.04)
        peak = draw.uniform(0.9, 1.3) if draw.random() < 1 / SECONDS_BETWEEN_PEAKS else peak / 2
        levels.append(scene + motion + peak + (math.log(KEY_FRAME) if segment % 2 == 0 else 0))
    return levels


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="another gives another match")
    draw = random.Random(parser.parse_args().seed)
    levels = complexities(draw)
    columns = []
    for kbps, response in zip(LAYER_KBPS, RESPONSES):
        sizes = [math.exp(response * level + draw.gauss(0, 0.04)) for level in levels]
        scale = kbps * 125 * SEGMENTS / sum(sizes)
        columns.append([round(scale * size) for size in sizes])
    print("layer1,layer2,layer3,layer4")
    for row in zip(*columns):
        print(*row, sep=",")


if __name__ == "__main__":
    main()
