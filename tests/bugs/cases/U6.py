"""A larger budget must not shed more segments."""

import math
import random

from bugs.harness.case import EXAMPLES, finish, write
from bugs.harness.claims import shed_segments

# Each layer's mean bytes, and how strongly it follows the scene. The base peaks highest.
LAYERS = ((37500, 1.2), (87500, 1), (125000, 1), (250000, 0.5))
draw = random.Random(9)
rows = ["layer1,layer2,layer3,layer4"]
for _ in range(1000):
    scene = draw.gauss(0, 0.3)
    sizes = (mean * math.exp(power * scene + draw.gauss(0, 0.1)) for mean, power in LAYERS)
    rows.append(",".join(str(round(size)) for size in sizes))
table = write("sizes.csv", "\n".join([*rows, ""]))

# Both are a little below the peak budget.
budgets = (2605, 2886)
shed = shed_segments(EXAMPLES / "full-match.toml", budgets, "--set", f"video.sizes={table}")
finish(int(shed != sorted(shed, reverse=True)), f"segments shed at {budgets} slots: {shed}")
