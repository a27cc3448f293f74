"""A total of bytes must not be taken for a clock that skips, where the times show every row."""

import random

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up

SENT = 6000


def walk(heading, growth, *options):
    rows, total = [], 0
    for at in range(SENT):
        is_lost = at % 50 == 7
        total += 0 if is_lost else growth()
        rows.append(f"{at / 50:.3f},{total},{int(is_lost)}")
    file = write("walk.csv", [f"time,{heading},lost", *rows])
    return fit(file, "1-is-lost", "--column=lost", *options), lost_of, (120, SENT)


draw = random.Random(3)
control(*walk("bytes_total", lambda: 1316))
judge("bytes", *walk("bytes_total", lambda: draw.randrange(200, 1400)), may_refuse=False)
judge("retries", *walk("retries", lambda: draw.choice([0, 0, 1, 2, 5])), may_refuse=False)
judge("Wireshark's No.", *walk("No.", lambda: draw.choice([1, 1, 1, 2, 4])), may_refuse=False)
sum_up()
