"""A frame without rows may be empty or lost. The refusal's two keys must each give their value."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def flags(times, *options, interval=10):
    rows = (f"{time},{int(at % 50 == 7)}" for at, time in enumerate(times))
    file = write("walk.csv", ["time,lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options, interval=interval), lost_of


draw = random.Random(1)
control(*flags(at / 100 for at in range(5000)), (100, 5000))
sizes = [0 if at % 97 == 50 else draw.choice([1, 2, 2, 3]) for at in range(2500)]
times = [round(at / 25, 3) for at, size in enumerate(sizes) for _ in range(size)]
lost = len(range(7, len(times), 50))
judge("frames without a packet", *flags(times, interval=20), None)
judge("  were empty", *flags(times, "--where=1=!none", interval=20), (lost, len(times)), False)
more = 2 * sizes.count(0)
judge(
    "  were lost", *flags(times, "--skips=1", interval=20), (lost + more, len(times) + more), False
)
sum_up()
