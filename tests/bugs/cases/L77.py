"""Beside hours and minutes alone, a minute that lacks a third of its rows or more must show."""

from bugs.harness.case import write
from bugs.harness.tables import control, fit, judge, lost_of, sum_up


def read(missing):
    rows = (
        f"14:{at // 3000:02},{int(at % 100 == 50)}" for at in range(30_000) if at not in missing
    )
    return fit(write("walk.csv", ["time,lost", *rows]), "1-is-lost", "--column=lost")


control(read(range(0)), lost_of, (300, 30_000))
judge("20 s", read(range(7000, 8000)), lost_of, (1290, 30_000))
judge("40 s", read(range(6500, 8500)), lost_of, (2280, 30_000))
judge("55 s", read(range(6100, 8850)), lost_of, (3023, 30_000))
judge("100 s across two minutes", read(range(6500, 11_500)), lost_of, (5250, 30_000))
sum_up()
